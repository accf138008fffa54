package server

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

// archiveHandler returns the body of the response. height is that of the query.
type archiveHandler func(request *http.Request, height uint64, body []byte) ([]byte, error)

func (s *server) addArchiveRoutes(mux *http.ServeMux) {
	for path, handler := range map[string]archiveHandler{
		api.ArchiveOfferPath: func(request *http.Request, height uint64, _ []byte) ([]byte, error) {
			query := request.URL.Query()
			offer, err := s.replica.OfferSnapshot(request.Context(), height, query.Get(api.AllowLossParameter) == "true", query.Get(api.HoldLogParameter) == "true")
			if err != nil {
				return nil, err
			}
			return json.Marshal(offer)
		},
		api.ArchiveChunkPath: func(_ *http.Request, height uint64, body []byte) ([]byte, error) {
			return s.replica.ReadSnapshotChunk(height, body)
		},
		api.ArchiveBlocksPath: func(_ *http.Request, _ uint64, body []byte) ([]byte, error) { return s.replica.ReadBlockRange(body) },
	} {
		mux.HandleFunc("POST "+path, s.requireOperator(handler.serveRequest))
	}
}

func (h archiveHandler) serveRequest(response http.ResponseWriter, request *http.Request) {
	height, err := strconv.ParseUint(request.URL.Query().Get(api.ArchiveHeightParameter), 10, 64)
	if err != nil {
		http.Error(response, "parameter "+api.ArchiveHeightParameter+": "+err.Error(), http.StatusBadRequest)
		return
	}
	body, _ := io.ReadAll(request.Body) // requireOperator has it in memory.
	if body, err = h(request, height, body); errors.Is(err, statesync.ErrBlocksUnavailable) {
		http.Error(response, err.Error(), http.StatusGone)
		return
	} else if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", api.ContentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = response.Write(body) // Only the client that has gone would learn of an error.
}
