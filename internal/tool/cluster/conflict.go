package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// certificateProbe is a request for one certificate of one replica.
type certificateProbe struct {
	endpoint string
	selector api.RootSelector
	// certificate is unverified, and nil if the request failed.
	certificate []byte
}

// FindConflict compares certificates of the replicas that have a status, and returns nil if one history can have them all.
// Newest roots are rarely at one height, so it then asks the other replicas for the highest one's height, and for its time.
func (r *Remote) FindConflict(ctx context.Context, statuses []EndpointStatus) (*trust.ConflictError, error) {
	store, err := r.newTrustStore()
	if err != nil {
		return nil, err
	}
	var newestProbes, matchingProbes []certificateProbe
	for _, entry := range statuses {
		if entry.Status != nil && entry.CertifiedHeight > 0 {
			newestProbes = append(newestProbes, certificateProbe{endpoint: entry.Endpoint})
		}
	}
	conflict := r.runProbes(ctx, store, newestProbes)
	highest := store.GetNewest()
	if conflict != nil || highest == nil {
		return conflict, nil
	}
	for _, probe := range newestProbes {
		if decoded, err := certificate.Decode(probe.certificate); err == nil && decoded.Header != highest.Header {
			matchingProbes = append(matchingProbes,
				certificateProbe{endpoint: probe.endpoint, selector: api.RootSelector{Height: highest.Header.Height}},
				certificateProbe{endpoint: probe.endpoint, selector: api.RootSelector{MinTimestamp: highest.Header.Timestamp + 1}})
		}
	}
	return r.runProbes(ctx, store, matchingProbes), nil
}

// runProbes fetches the certificate of each probe, and adds it to store. A missing or invalid one is no evidence.
func (r *Remote) runProbes(ctx context.Context, store *trust.Store, probes []certificateProbe) *trust.ConflictError {
	var group errgroup.Group
	group.SetLimit(maxStatusRequestCount)
	for index := range probes {
		probe := &probes[index]
		group.Go(func() error {
			var response api.ProofResponse
			err := r.PostMessage(ctx, probe.endpoint, api.ResultsPath, (&api.ResultsRequest{Root: probe.selector}).Append(nil), response.Decode)
			if err == nil {
				probe.certificate = bytes.Clone(response.Certificate)
			}
			return err
		})
	}
	_ = group.Wait() // The replica's status shows why it serves no root.
	for _, probe := range probes {
		if conflict, isConflict := errors.AsType[*trust.ConflictError](r.verifyCertificate(ctx, store, probe.certificate, probe.endpoint)); isConflict {
			return conflict
		}
	}
	return nil
}

// VerifyConflict returns the conflict that two hexadecimal certificates prove, or an error that says why they prove none.
// It sends requests only for the transitions to an epoch after that of the manifest.
func (r *Remote) VerifyConflict(ctx context.Context, certificates [2]string) (*trust.ConflictError, error) {
	store, err := r.newTrustStore()
	if err != nil {
		return nil, err
	}
	for index, text := range certificates {
		decoded, err := trust.DecodeCertificate(text)
		if err == nil {
			err = r.verifyCertificate(ctx, store, decoded.Append(nil), r.Manifest.Endpoints...)
		}
		if conflict, isConflict := errors.AsType[*trust.ConflictError](err); isConflict {
			return conflict, nil
		} else if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", index+1, err)
		}
	}
	return nil, errors.New("both certificates are valid, but they do not conflict")
}

func (r *Remote) newTrustStore() (*trust.Store, error) {
	signers, err := r.Manifest.NewSignerSet()
	if err != nil {
		return nil, fmt.Errorf("cluster.json: %w", err)
	}
	return trust.NewStore(r.Manifest.ClusterID, signers), nil
}

// verifyCertificate adds an encoded certificate to store, which first follows the transitions of endpoints to its epoch.
func (r *Remote) verifyCertificate(ctx context.Context, store *trust.Store, data []byte, endpoints ...string) error {
	_, err := store.VerifyCertificate(data)
	for _, endpoint := range endpoints {
		for errors.Is(err, trust.ErrLaterEpoch) && r.followTransition(ctx, store, endpoint) {
			_, err = store.VerifyCertificate(data)
		}
	}
	return err
}

// followTransition reports whether store has advanced. It advances by one epoch, so that it cannot pass a certificate's.
func (r *Remote) followTransition(ctx context.Context, store *trust.Store, endpoint string) bool {
	signers := store.GetSigners()
	var response api.EpochsResponse
	err := r.PostMessage(ctx, endpoint, api.EpochsPath, (&api.EpochsRequest{Epoch: signers.Epoch()}).Append(nil), response.Decode)
	return err == nil && len(response.Transitions) > 0 && store.FollowTransitions(signers, response.Transitions[:1]) == nil
}

// PostMessage sends a request of the client API, and calls decode with the body of its response.
func (r *Remote) PostMessage(ctx context.Context, endpoint, path string, body []byte, decode func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(endpoint, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := sendRequest(r.client, request)
	if err != nil {
		return err
	}
	defer response.Close()
	data, err := io.ReadAll(io.LimitReader(response, api.MaxResponseBytes))
	if err != nil {
		return err
	}
	return decode(data)
}
