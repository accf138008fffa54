package signedrequest

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

var (
	testKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testRequest = Request{Method: http.MethodPost, Path: "/v1/query", RawQuery: "route=1", Body: []byte("body")}
)

func authorizeAdmin(signer Signer) error {
	if signer != (Signer{"admin", write.GetPublicKey(testKey), "test"}) {
		return errors.New("not an admin")
	}
	return nil
}

// testServer records the credentials that it receives, and verifies them unless holdsRequests is set.
type testServer struct {
	verifier      Verifier
	headers       []string
	holdsRequests bool
}

func (s *testServer) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	header, response := request.Header.Get(CredentialHeader), httptest.NewRecorder()
	s.headers = append(s.headers, header)
	if s.holdsRequests {
		return response.Result(), nil
	}
	err := s.verifier.Verify(header, Request{request.Method, strings.TrimPrefix(request.URL.Path, "/prefix"), request.URL.RawQuery, body}, authorizeAdmin)
	if errors.Is(err, ErrNeedsChallenge) {
		response.Header().Set(ChallengeHeader, s.verifier.GetChallenge())
	}
	if err != nil {
		response.WriteHeader(http.StatusForbidden)
	}
	return response.Result(), nil
}

func sendTestRequest(t *testing.T, transport *Transport, expectedStatus int) {
	t.Helper()
	response, err := (&http.Client{Transport: transport}).Post("http://test/prefix/v1/query?route=1", "", strings.NewReader("body"))
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != expectedStatus {
		t.Fatalf("the status is %d, expected %d", response.StatusCode, expectedStatus)
	}
}

// interceptCredential returns a server, and a valid credential for testRequest that it has not seen.
func interceptCredential(t *testing.T) (*testServer, string) {
	server := &testServer{}
	transport := &Transport{Account: "admin", Key: testKey, Base: server}
	sendTestRequest(t, transport, http.StatusOK)
	server.holdsRequests = true
	sendTestRequest(t, transport, http.StatusOK)
	return server, server.headers[len(server.headers)-1]
}

func TestTransportFollowsTheChallenges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &testServer{}
		transport := &Transport{Account: "admin", Key: testKey, Base: server}
		const requestCount = 300
		for range requestCount {
			sendTestRequest(t, transport, http.StatusOK)
			time.Sleep(time.Second)
		}
		if extraCount := len(server.headers) - requestCount; extraCount > 10 {
			t.Errorf("%d requests were repeated, expected at most one for each of 10 challenges", extraCount)
		}
		sendTestRequest(t, &Transport{Account: "ann", Key: testKey, Base: server}, http.StatusForbidden)
	})
}

// roundRobin is a load balancer that sends each request to the next server.
type roundRobin struct {
	servers      []testServer
	requestCount int
}

func (b *roundRobin) RoundTrip(request *http.Request) (*http.Response, error) {
	b.requestCount++
	return b.servers[b.requestCount%len(b.servers)].RoundTrip(request)
}

func TestTransportPassesARoundRobinBalancer(t *testing.T) {
	for _, serverCount := range []int{2, 4, 60} {
		synctest.Test(t, func(t *testing.T) {
			balancer := &roundRobin{servers: make([]testServer, serverCount)}
			transport := &Transport{Account: "admin", Key: testKey, Base: balancer}
			const requestCount, challengeCount = 150, 5
			for range requestCount {
				sendTestRequest(t, transport, http.StatusOK)
				time.Sleep(time.Second)
			}
			if extraCount := balancer.requestCount - requestCount; extraCount > challengeCount*serverCount {
				t.Errorf("%d requests were repeated, expected at most %d for each of %d servers", extraCount, challengeCount, serverCount)
			}
		})
	}
}

func TestCredentialWithTwoChallengesOfAVerifierIsAcceptedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &testServer{}
		transport := &Transport{Account: "admin", Key: testKey, Base: server}
		sendTestRequest(t, transport, http.StatusOK)
		time.Sleep(issuePeriod)
		server.verifier.GetChallenge()
		transport.addChallenge("test", server.verifier.current.value)
		sendTestRequest(t, transport, http.StatusOK)
		if err := server.verifier.Verify(server.headers[len(server.headers)-1], testRequest, authorizeAdmin); !errors.Is(err, ErrNeedsChallenge) {
			t.Errorf("the replay returned %v, expected %v", err, ErrNeedsChallenge)
		}
	})
}

func TestUnauthorizedRequestsInvalidateNoChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, header := interceptCredential(t)
		server.holdsRequests = false
		other := &Transport{Account: "ann", Key: testKey, Base: server}
		other.addChallenge("test", server.verifier.current.value)
		sendTestRequest(t, other, http.StatusForbidden)
		if usedCount := len(server.verifier.current.usedNonces); usedCount != 1 {
			t.Errorf("the challenge has %d nonces, expected only that of the authorized request", usedCount)
		}
		if err := server.verifier.Verify(header, testRequest, authorizeAdmin); err != nil {
			t.Errorf("the authorized request returned %v, expected no error", err)
		}
	})
}

func TestCredentialIsAcceptedOnceAndByOneVerifier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, header := interceptCredential(t)
		if err := new(Verifier).Verify(header, testRequest, authorizeAdmin); !errors.Is(err, ErrNeedsChallenge) {
			t.Errorf("another verifier returned %v, expected %v", err, ErrNeedsChallenge)
		}
		if err := server.verifier.Verify(header, testRequest, authorizeAdmin); err != nil {
			t.Fatal(err)
		}
		for seconds := range 100 {
			if err := server.verifier.Verify(header, testRequest, authorizeAdmin); !errors.Is(err, ErrNeedsChallenge) {
				t.Fatalf("a replay after %d s returned %v, expected %v", seconds, err, ErrNeedsChallenge)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestUnusedCredentialExpires(t *testing.T) {
	for delay, expected := range map[time.Duration]error{2*issuePeriod - 1: nil, 2 * issuePeriod: ErrNeedsChallenge} {
		synctest.Test(t, func(t *testing.T) {
			server, header := interceptCredential(t)
			time.Sleep(delay)
			if err := server.verifier.Verify(header, testRequest, authorizeAdmin); !errors.Is(err, expected) {
				t.Errorf("after %v the error is %v, expected %v", delay, err, expected)
			}
		})
	}
}

func TestAlteredRequestOrCredentialIsRefused(t *testing.T) {
	server, header := interceptCredential(t)
	authorizeAll := func(Signer) error { return nil }
	for name, alter := range map[string]func(*Request){
		"method": func(r *Request) { r.Method = http.MethodGet }, "path": func(r *Request) { r.Path = "/backup" },
		"query": func(r *Request) { r.RawQuery = "route=2" }, "body": func(r *Request) { r.Body = nil },
	} {
		altered := testRequest
		if alter(&altered); server.verifier.Verify(header, altered, authorizeAll) == nil {
			t.Errorf("a request with another %s was accepted", name)
		}
	}
	data, _ := base64.RawURLEncoding.DecodeString(header)
	for index := range data {
		flipped := slices.Clone(data)
		flipped[index] ^= 1
		for _, altered := range [][]byte{flipped, data[:index]} {
			if server.verifier.Verify(base64.RawURLEncoding.EncodeToString(altered), testRequest, authorizeAll) == nil {
				t.Errorf("a credential that is altered or cut at byte %d was accepted", index)
			}
		}
	}
	if err := server.verifier.Verify(header, testRequest, authorizeAdmin); err != nil {
		t.Errorf("the unaltered request returned %v, expected no error", err)
	}
}
