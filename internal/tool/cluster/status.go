package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
)

// maxStatusRequestCount limits the concurrent requests of one poll.
const maxStatusRequestCount = 256

// EndpointStatus is the status of the replica at one endpoint, or the reason why there is none.
type EndpointStatus struct {
	Endpoint string `json:"endpoint"`
	Error    string `json:"error,omitempty"`
	*api.Status
}

// FetchStatuses asks every replica for its status, those added later included.
func (r *Remote) FetchStatuses(ctx context.Context) []EndpointStatus {
	statuses := r.fetchStatuses(ctx, r.Manifest.Endpoints)
	changed := slices.IndexFunc(statuses, func(s EndpointStatus) bool { return s.Status != nil && s.MembershipChanges > 0 })
	if changed < 0 {
		return statuses
	}
	roster, err := r.fetchRoster(ctx, []string{statuses[changed].Endpoint})
	if err != nil {
		return statuses
	}
	added, removed := listChangedEndpoints(roster, r.Manifest.Endpoints)
	statuses = slices.DeleteFunc(statuses, func(s EndpointStatus) bool { return slices.Contains(removed, s.Endpoint) })
	return append(statuses, r.fetchStatuses(ctx, added)...)
}

func (r *Remote) fetchStatuses(ctx context.Context, endpoints []string) []EndpointStatus {
	statuses := make([]EndpointStatus, len(endpoints))
	var group errgroup.Group
	group.SetLimit(maxStatusRequestCount)
	for index, endpoint := range endpoints {
		group.Go(func() error {
			status, err := FetchStatus(ctx, r.client, endpoint)
			if err == nil && status.ClusterID != r.Manifest.ClusterID.String() {
				err = fmt.Errorf("the replica belongs to cluster %q, expected %s", status.ClusterID, r.Manifest.ClusterID)
			}
			statuses[index] = EndpointStatus{Endpoint: endpoint, Status: &status}
			if err != nil {
				statuses[index] = EndpointStatus{Endpoint: endpoint, Error: err.Error()}
			}
			return nil
		})
	}
	_ = group.Wait() // Every error is in statuses.
	return statuses
}

// FetchStatus returns what the replica at endpoint reports about itself.
func FetchStatus(ctx context.Context, client *http.Client, endpoint string) (status api.Status, err error) {
	err = fetchJSON(ctx, client, strings.TrimSuffix(endpoint, "/")+api.StatusPath, &status)
	return status, err
}

// PrintStatuses writes statuses as a table, followed by the causes of the replicas' problems.
func PrintStatuses(output io.Writer, statuses []EndpointStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REPLICA\tENDPOINT\tROLE\tSTATE\tCOMMITTED\tEXECUTED\tCERTIFIED\tROOT AGE\tCLOCK OFFSET\tSCRUBBED")
	var notes []string
	var newest *api.Status
	for _, entry := range statuses {
		endpoint, status := terminal.Escape(entry.Endpoint), entry.Status
		if status == nil {
			fmt.Fprintf(table, "-\t%s\t-\tunreachable\t-\t-\t-\t-\t-\t-\n", endpoint)
			notes = append(notes, endpoint+": "+terminal.Escape(entry.Error))
			continue
		}
		rootAge, scrubbed := "-", "-"
		if integrity := status.Integrity; integrity != nil {
			if scrubbed = fmt.Sprintf("%.0f%%", 100*integrity.ScrubProgress); integrity.DamageFound > 0 {
				notes = append(notes, fmt.Sprintf("replica %d: damaged segments: %d found, %d not repaired yet", status.Replica, integrity.DamageFound, integrity.DamagedSegments))
			}
		}
		if status.CertifiedHeight > 0 {
			rootAge = fmt.Sprintf("%.2fs", status.RootAgeSeconds)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%+.3fs ±%.3fs\t%s\n", status.Replica, endpoint, terminal.Escape(status.Role), terminal.Escape(string(status.State)),
			status.CommittedHeight, status.ExecutedHeight, status.CertifiedHeight, rootAge, status.ClockOffsetSeconds, status.ClockUncertaintySeconds, scrubbed)
		if status.Reason != "" {
			notes = append(notes, fmt.Sprintf("replica %d: %s", status.Replica, terminal.Escape(status.Reason)))
		}
		if status.CertifiedHeight > 0 && (newest == nil || status.CertifiedHeight > newest.CertifiedHeight) {
			newest = status
		}
	}
	if newest != nil {
		fmt.Fprintf(table, "\nEpoch %d: %d voters, quorum %d. Voters in no recent certificate: %v\n", newest.Epoch, newest.VoterCount, newest.Quorum, newest.MissingSigners)
		notes = append(describeSchemaChange(newest.SchemaChange), notes...)
	}
	for _, note := range notes {
		fmt.Fprintln(table, note)
	}
	return table.Flush()
}

// describeSchemaChange returns the lines that show change, which may be nil.
func describeSchemaChange(change *api.SchemaChange) (lines []string) {
	if change == nil {
		return nil
	}
	addLine := func(format string, arguments ...any) {
		lines = append(lines, terminal.Escape(fmt.Sprintf(format, arguments...)))
	}
	if total := change.ScannedItems + change.RemainingItems; len(change.Running) > 0 {
		addLine("Schema change: %s: %d of %d items (%d%%)", strings.Join(change.Running, ", "), change.ScannedItems, total, 100*change.ScannedItems/max(total, 1))
	}
	if len(change.Pending) > 0 {
		addLine("Pending tasks: %s", strings.Join(change.Pending, ", "))
	}
	for _, violation := range change.Violations {
		addLine("Schema change: %s", violation)
	}
	return lines
}
