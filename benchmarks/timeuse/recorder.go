package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// heightInterval is the resolution of the phases' times, which are half of it too late on average.
	heightInterval  = 20 * time.Millisecond
	counterInterval = 2 * time.Second
	sectorBytes     = 512
)

// recorder polls a replica, which must not restart during a recording, and the kernel of its machine.
type recorder struct{ adminURL, diskName string }

func (r recorder) record(duration time.Duration) (*recording, error) {
	result := &recording{}
	var counterTime time.Time
	end := time.Now().Add(duration)
	for now := range time.Tick(heightInterval) {
		if now.After(end) {
			break
		}
		status, err := r.fetchStatus()
		if err != nil {
			return nil, err
		}
		result.Replica = status.Replica
		sample := heightSample{
			Time:    float64(status.Time.UnixMicro())/1e6 - status.ClockOffsetSeconds,
			Heights: [phaseCount]uint64{status.CommittedHeight, status.ExecutedHeight, status.CertifiedHeight},
		}
		if status.RootAgeSeconds > 0 {
			sample.ProposalTime = sample.Time + status.ClockOffsetSeconds - status.RootAgeSeconds
		}
		if count := len(result.Heights); count == 0 || result.Heights[count-1].Heights != sample.Heights {
			result.Heights = append(result.Heights, sample)
		}
		if now.Sub(counterTime) >= counterInterval {
			counterTime = now
			values := map[string]float64{"queries_served": float64(status.QueriesServed)}
			if err := errors.Join(r.addMetrics(values), r.addDiskCounters(values), addKernelCounters(values)); err != nil {
				return nil, err
			}
			result.Counters = append(result.Counters, counterSample{sample.Time, values})
		}
	}
	return result, nil
}

func (r recorder) fetchStatus() (status api.Status, err error) {
	response, err := http.Get(r.adminURL + api.StatusPath)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	return status, json.NewDecoder(response.Body).Decode(&status)
}

// addMetrics adds up the series of each metric. A histogram gives its sum, and its count with the suffix _count.
func (r recorder) addMetrics(values map[string]float64) error {
	response, err := http.Get(r.adminURL + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for name, family := range families {
		name = strings.TrimPrefix(name, "proofjoin_")
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetHistogram().GetSampleSum()
			if histogram := metric.GetHistogram(); histogram != nil {
				values[name+"_count"] += float64(histogram.GetSampleCount())
			}
		}
	}
	return err
}

func (r recorder) addDiskCounters(values map[string]float64) error {
	files, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := files.ProcDiskstats()
	if err != nil {
		return err
	}
	for _, disk := range disks {
		if disk.DeviceName == r.diskName {
			values["disk_reads"], values["disk_read_seconds"] = float64(disk.ReadIOs), float64(disk.ReadTicks)/1e3
			values["disk_busy_seconds"], values["disk_written_bytes"] = float64(disk.IOsTotalTicks)/1e3, float64(disk.WriteSectors*sectorBytes)
			return nil
		}
	}
	return fmt.Errorf("/proc/diskstats has no device %q", r.diskName)
}

func addKernelCounters(values map[string]float64) error {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, err := files.Stat()
	cpu := statistics.CPUTotal
	values["cpu_busy_seconds"] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	values["cpu_idle_seconds"], values["cpu_stolen_seconds"] = cpu.Idle+cpu.Iowait, cpu.Steal
	return err
}
