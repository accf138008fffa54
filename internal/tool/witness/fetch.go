package witness

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// maxConcurrentRequestCount bounds the connections of a Poll.
const maxConcurrentRequestCount = 64

// PostFunc sends a request of the client API with a timeout, and calls decode with the body of its response.
type PostFunc func(ctx context.Context, endpoint, path string, body []byte, decode func([]byte) error) error

// certificateResponse holds an unverified certificate, or an error.
type certificateResponse struct {
	certificate *certificate.Certificate
	err         error
}

// fetchCertificates returns the newest certificate of each endpoint. It looks up no result, which every release answers.
func (w *Witness) fetchCertificates(ctx context.Context, endpoints []string) []certificateResponse {
	responses, body := make([]certificateResponse, len(endpoints)), (&api.ResultsRequest{}).Append(nil)
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequestCount)
	for index, endpoint := range endpoints {
		group.Go(func() error {
			responses[index].err = w.post(ctx, endpoint, api.ResultsPath, body, func(data []byte) (err error) {
				var response api.ProofResponse
				if err = response.Decode(data); err == nil {
					responses[index].certificate, err = certificate.Decode(response.Certificate)
				}
				return err
			})
			return nil
		})
	}
	_ = group.Wait() // Each response has its own error.
	return responses
}

// fetchAncestors extends branch. It refuses a partial response, with which a replica could prolong a Poll.
func (w *Witness) fetchAncestors(ctx context.Context, endpoint string, request api.HeadersRequest, branch *trust.Branch) error {
	var response api.HeadersResponse
	if err := w.post(ctx, endpoint, api.HeadersPath, request.Append(nil), response.Decode); err != nil {
		return err
	}
	if len(response.Headers) != request.Count {
		return fmt.Errorf("%s sent %d headers, expected %d", endpoint, len(response.Headers), request.Count)
	}
	if err := branch.AddAncestors(response.Headers...); err != nil {
		return fmt.Errorf("%s: %w", endpoint, err)
	}
	return nil
}

// followTransitions adds all transitions of a replica from the epoch of cluster.json on.
func (w *Witness) followTransitions(ctx context.Context, endpoint string) error {
	for epoch := w.epochs.GetFirstEpoch(); ; {
		var response api.EpochsResponse
		err := w.post(ctx, endpoint, api.EpochsPath, (&api.EpochsRequest{Epoch: epoch}).Append(nil), response.Decode)
		if err != nil || len(response.Transitions) == 0 {
			return err
		}
		for _, data := range response.Transitions {
			transition, err := certificate.DecodeTransition(data)
			if err != nil {
				return err
			}
			if actual := transition.Certificate.Header.Epoch; actual != epoch {
				return fmt.Errorf("a transition ends epoch %d, expected %d", actual, epoch)
			}
			if err := w.addTransition(transition, endpoint); err != nil {
				return err
			}
			epoch++
		}
	}
}
