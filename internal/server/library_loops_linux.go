//go:build libraryloops

package server

import (
	"bytes"
	"net/http"
	"strconv"

	"github.com/lesismal/nbio/nbhttp"
	"github.com/panjf2000/gnet/v2"
)

// This file serves plain feed requests inline on the event loops of two libraries, for a comparison of their
// CPU time. It has no admission, timeouts or TLS, and a disk read blocks a loop. See journal/event-loop.md.

func init() {
	runLibraryLoop = func(s *server, library, address string) error {
		if library == "nbio" {
			return nbhttp.NewEngine(nbhttp.Config{Network: "tcp", Addrs: []string{address}, Handler: libraryHandler{server: s}, ServerExecutor: func(task func()) { task() }}).Start()
		}
		return gnet.Run(libraryHandler{new(gnet.BuiltinEventEngine), s}, "tcp://"+address, gnet.WithMulticore(library == "gnet"), gnet.WithReuseAddr(true))
	}
}

type libraryHandler struct {
	*gnet.BuiltinEventEngine
	*server
}

var offLoopConnection = &connection{}

func (h libraryHandler) prove(r *request) {
	r.connection, r.response.statusCode, r.response.contentType = offLoopConnection, http.StatusOK, "application/octet-stream"
	err := r.read.Decode(r.body)
	if err == nil {
		err = h.proveSmall(r, h.replica.GetNewestRoot())
	}
	if err != nil {
		h.refuse(r, err)
	}
}

func (h libraryHandler) OnTraffic(client gnet.Conn) gnet.Action {
	input, _ := client.Peek(-1)
	r := requestPool.Get().(*request)
	defer r.release()
	r.reader.Reset(bytes.NewReader(input))
	if r.readHeader() != nil || r.reader.Buffered() < r.header.ContentLength() {
		return gnet.None
	}
	r.body, _ = r.reader.Peek(r.header.ContentLength())
	h.prove(r)
	r.response.buildHeader()
	_, _ = client.Writev([][]byte{r.response.header, r.response.body})
	_, _ = client.Discard(-1)
	return gnet.None
}

func (h libraryHandler) ServeHTTP(output http.ResponseWriter, input *http.Request) {
	r := requestPool.Get().(*request)
	defer r.release()
	r.reader.Reset(input.Body)
	r.body, _ = r.reader.Peek(int(input.ContentLength))
	h.prove(r)
	output.Header().Set("Content-Length", strconv.Itoa(len(r.response.body)))
	output.WriteHeader(r.response.statusCode)
	_, _ = output.Write(r.response.body)
}
