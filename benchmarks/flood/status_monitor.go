package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// statusMonitor polls the replica's status at its admin address, which a flood does not fill.
type statusMonitor struct {
	url    string
	client *http.Client
}

func (m *statusMonitor) fetchStatus() (status api.Status, err error) {
	response, err := m.client.Get(m.url + api.StatusPath)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("%s has status %d, expected 200", api.StatusPath, response.StatusCode)
	}
	return status, json.NewDecoder(response.Body).Decode(&status)
}

// summarizePeriod reports the replica's cores, its elections, and the longest time without a new height. A poll that fails counts toward that time.
func (m *statusMonitor) summarizePeriod(start, end time.Time) (string, error) {
	first, err := m.fetchStatus()
	if err != nil {
		return "", err
	}
	last, heightTime, maxGap := first, time.Now(), time.Duration(0)
	for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		status, err := m.fetchStatus()
		if maxGap = max(maxGap, time.Since(heightTime)); err != nil {
			continue
		}
		if status.CertifiedHeight > last.CertifiedHeight {
			heightTime = time.Now()
		}
		if last = status; time.Now().Before(start) {
			first.CPUSeconds, first.Time = status.CPUSeconds, status.Time
		}
	}
	cores := (last.CPUSeconds - first.CPUSeconds) / last.Time.Sub(first.Time).Seconds()
	return fmt.Sprintf("cores %.2f height_gap_ms %d new_terms %d", cores, maxGap.Milliseconds(), last.Term-first.Term), nil
}
