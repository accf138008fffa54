# Each alert fires for the job proofjoin-bad, and not for proofjoin-good. A series has one sample in 15 s.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: ProofjoinNoReplicaReady
    interval: 15s
    input_series:
      - {series: 'up{job="proofjoin-bad", instance="a"}', values: 1x8}
      - {series: 'proofjoin_ready{job="proofjoin-bad", instance="a"}', values: 1 0x7}
      - {series: 'up{job="proofjoin-bad-down", instance="a"}', values: 1 0x7}
      - {series: 'proofjoin_ready{job="proofjoin-bad-down", instance="a"}', values: 1 stale}
      - {series: 'up{job="proofjoin-good", instance="a"}', values: 0x8}
      - {series: 'up{job="proofjoin-good", instance="b"}', values: 1x8}
      - {series: 'proofjoin_ready{job="proofjoin-good", instance="b"}', values: 1x8}
    alert_rule_test:
      - {alertname: ProofjoinNoReplicaReady, eval_time: 15s, exp_alerts: []}
      - alertname: ProofjoinNoReplicaReady
        eval_time: 30s
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, severity: critical}
            exp_annotations: {summary: "No replica has a fresh root. Run proofjoin status."}
          - exp_labels: {job: proofjoin-bad-down, severity: critical}
            exp_annotations: {summary: "No replica has a fresh root. Run proofjoin status."}

  - name: ProofjoinReplicaNotReady
    interval: 15s
    input_series:
      - {series: 'up{job="proofjoin-bad", instance="a"}', values: 1x8}
      - {series: 'proofjoin_ready{job="proofjoin-bad", instance="a"}', values: 0x8}
      - {series: 'up{job="proofjoin-bad", instance="b"}', values: 0x8}
      - {series: 'up{job="proofjoin-good", instance="a"}', values: 1x8}
      - {series: 'proofjoin_ready{job="proofjoin-good", instance="a"}', values: 0x3 1x4}
    alert_rule_test:
      - {alertname: ProofjoinReplicaNotReady, eval_time: 45s, exp_alerts: []}
      - alertname: ProofjoinReplicaNotReady
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The replica is down or has no fresh root. Run proofjoin status."}
          - exp_labels: {job: proofjoin-bad, instance: b, severity: warning}
            exp_annotations: {summary: "The replica is down or has no fresh root. Run proofjoin status."}

  - name: ProofjoinSlowCertification
    interval: 15s
    input_series:
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-bad", instance="a", le="2.048"}', values: 0+985x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-bad", instance="a", le="3"}', values: 0+985x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-bad", instance="a", le="4.096"}', values: 0+1000x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-bad", instance="a", le="+Inf"}', values: 0+1000x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-good", instance="a", le="2.048"}', values: 0+970x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-good", instance="a", le="3"}', values: 0+995x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-good", instance="a", le="4.096"}', values: 0+1000x40}
      - {series: 'proofjoin_block_certification_seconds_bucket{job="proofjoin-good", instance="a", le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - {alertname: ProofjoinSlowCertification, eval_time: 4m, exp_alerts: []}
      - alertname: ProofjoinSlowCertification
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, instance: a, severity: warning}
            exp_annotations: {summary: "Over 1% of the blocks are served more than 3 s after their timestamp."}

  - name: ProofjoinOverloaded
    interval: 15s
    input_series:
      - {series: 'proofjoin_request_seconds_count{job="proofjoin-bad", instance="a"}', values: 0+10000x40}
      - {series: 'proofjoin_refusals_total{job="proofjoin-bad", code="overloaded"}', values: 0+11x40}
      - {series: 'proofjoin_request_seconds_count{job="proofjoin-good", instance="a"}', values: 0+10000x40}
      - {series: 'proofjoin_refusals_total{job="proofjoin-good", code="overloaded"}', values: 0+9x40}
      - {series: 'proofjoin_refusals_total{job="proofjoin-good", code="bad_request"}', values: 0+999x40}
    alert_rule_test:
      - {alertname: ProofjoinOverloaded, eval_time: 4m, exp_alerts: []}
      - alertname: ProofjoinOverloaded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, severity: warning}
            exp_annotations: {summary: "Over 0.1% of the requests are refused as overloaded."}

  - name: ProofjoinClockOffset
    interval: 15s
    input_series:
      - {series: 'proofjoin_clock_offset_seconds{job="proofjoin-bad", instance="a"}', values: -0.3x8}
      - {series: 'proofjoin_clock_uncertainty_seconds{job="proofjoin-bad", instance="a"}', values: 0.01x8}
      - {series: 'proofjoin_clock_offset_seconds{job="proofjoin-good", instance="a"}', values: 0.3x8}
      - {series: 'proofjoin_clock_uncertainty_seconds{job="proofjoin-good", instance="a"}', values: 0.1x8}
    alert_rule_test:
      - {alertname: ProofjoinClockOffset, eval_time: 45s, exp_alerts: []}
      - alertname: ProofjoinClockOffset
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The clock differs from the leader's by over 250 ms."}

  - name: ProofjoinFrequentElections
    interval: 15s
    input_series:
      - {series: 'proofjoin_term{job="proofjoin-bad", instance="a"}', values: 2+1x8}
      - {series: 'proofjoin_term{job="proofjoin-good", instance="a"}', values: 2 3 0 4 5 0 6 6 6}
    alert_rule_test:
      - {alertname: ProofjoinFrequentElections, eval_time: 1m, exp_alerts: []}
      - alertname: ProofjoinFrequentElections
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, severity: warning}
            exp_annotations: {summary: "There were more than four elections in 15 minutes."}

  - name: ProofjoinDamageFound
    interval: 15s
    input_series:
      - {series: 'proofjoin_store_damage_found_total{job="proofjoin-bad", instance="a"}', values: 0x3 1x4}
      - {series: 'proofjoin_store_damage_found_total{job="proofjoin-good", instance="a"}', values: 2x3 0x4}
      - {series: 'proofjoin_store_damaged_segments{job="proofjoin-good", instance="a"}', values: 0x8}
    alert_rule_test:
      - {alertname: ProofjoinDamageFound, eval_time: 45s, exp_alerts: []}
      - alertname: ProofjoinDamageFound
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The replica found damage in its state, which it repairs from its peers. Check its disk."}

  - name: ProofjoinReplicaRecovered
    interval: 15s
    input_series:
      - {series: 'proofjoin_recoveries_total{job="proofjoin-bad", instance="a"}', values: 0x3 1x4}
      - {series: 'proofjoin_recoveries_total{job="proofjoin-good", instance="a"}', values: 2x3 0x4}
    alert_rule_test:
      - {alertname: ProofjoinReplicaRecovered, eval_time: 45s, exp_alerts: []}
      - alertname: ProofjoinReplicaRecovered
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofjoin-bad, instance: a, severity: warning}
            exp_annotations: {summary: "The replica restarted from its disk after an error. Read its log."}
