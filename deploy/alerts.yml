# Prometheus alert rules. Scrape the admin ports of each cluster as one job whose name starts with "proofjoin", at least every 15 s.
# The thresholds come from docs/promises.md. Test: promtool test rules deploy/alerts_test.yml
groups:
  - name: proofjoin
    interval: 15s
    rules:
      # Promise 6 gives a call 10 s, so calls have failed by the second evaluation.
      - alert: ProofjoinNoReplicaReady
        expr: count by (job) (up{job=~"proofjoin.*"}) unless count by (job) (proofjoin_ready == 1)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No replica has a fresh root. Run proofjoin status."}

      # A replica serves again within 60 s of the end of a fault.
      - alert: ProofjoinReplicaNotReady
        expr: up{job=~"proofjoin.*"} unless on (job, instance) proofjoin_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The replica is down or has no fresh root. Run proofjoin status."}

      # Promise 1: a read shows a write within 3 s.
      - alert: ProofjoinSlowCertification
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(proofjoin_block_certification_seconds_bucket[2m]))) > 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the blocks are served more than 3 s after their timestamp."}

      # Promise 6 lets 0.1% of the calls fail. The SDKs retry a refusal, so this precedes a breach.
      - alert: ProofjoinOverloaded
        expr: >-
          sum by (job) (rate(proofjoin_refusals_total{code="overloaded"}[2m]))
          > 0.001 * sum by (job) (rate(proofjoin_request_seconds_count[2m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 0.1% of the requests are refused as overloaded."}

      # Clocks must agree within 500 ms. Two that are within half of that of the leader's do.
      - alert: ProofjoinClockOffset
        expr: abs(proofjoin_clock_offset_seconds) - proofjoin_clock_uncertainty_seconds > 0.25
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock differs from the leader's by over 250 ms."}

      # Each election can cost 3 s of certificates. A rolling restart of four voters causes up to four.
      - alert: ProofjoinFrequentElections
        expr: max by (job) (changes((proofjoin_term > 0)[15m:15s])) > 4
        labels: {severity: warning}
        annotations: {summary: "There were more than four elections in 15 minutes."}

      - alert: ProofjoinDamageFound
        expr: increase(proofjoin_store_damage_found_total[10m]) > 0 or proofjoin_store_damaged_segments > 0
        labels: {severity: warning}
        annotations: {summary: "The replica found damage in its state, which it repairs from its peers. Check its disk."}

      - alert: ProofjoinReplicaRecovered
        expr: increase(proofjoin_recoveries_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The replica restarted from its disk after an error. Read its log."}
