package injector

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// storeActivity holds the last value of two of the store's counters, by process id. They show whether a run
// made the replicas read leaves from disk and clean segments.
type storeActivity map[int]struct{ readCount, cleanedBytes float64 }

// sample skips a process that does not answer, so the totals are lower bounds.
func (a storeActivity) sample(ctx context.Context, processes []*cluster.Process) {
	for _, process := range processes {
		metrics, err := fetchMetrics(ctx, process)
		if err != nil {
			continue
		}
		counters := a[process.PID()]
		counters.readCount, counters.cleanedBytes = metrics["proofjoin_store_reads_total"], metrics["proofjoin_store_cleaned_bytes_total"]
		a[process.PID()] = counters
	}
}

// String returns the totals of all processes.
func (a storeActivity) String() string {
	var readCount, cleanedBytes float64
	for _, counters := range a {
		readCount, cleanedBytes = readCount+counters.readCount, cleanedBytes+counters.cleanedBytes
	}
	return fmt.Sprintf("the stores made at least %.0f disk reads, and their cleaning copied at least %.0f MB", readCount, cleanedBytes/1e6)
}

func fetchMetrics(ctx context.Context, process *cluster.Process) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	url, err := process.AdminURL()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		metrics[name], _ = strconv.ParseFloat(value, 64) // A comment gives 0.
	}
	return metrics, err
}
