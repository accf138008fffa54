package server

import (
	"errors"
	"io"
	"testing"
	"time"
)

func TestEveryReadAfterTheEndOfInputReturnsIt(t *testing.T) {
	served, client := openTestConnection(t, startTestPoller(t))
	buffer := make([]byte, 2)
	_, writeErr := client.Write([]byte{1})
	deadlineErr := served.socket.SetDeadline(time.Now().Add(readTimeout))
	_, readErr := served.socket.Read(buffer)
	requireNoError(t, errors.Join(writeErr, deadlineErr, readErr, client.Close()))
	for index := range 3 {
		if _, err := served.socket.Read(buffer); !errors.Is(err, io.EOF) {
			t.Fatalf("read %d after the client's close returned %v, expected io.EOF", index, err)
		}
	}
}
