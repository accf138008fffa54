package sdk

import (
	"crypto"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/social"
)

// loseWriteResponses makes each write execute, and its request fail.
func (c *fakeCluster) loseWriteResponses() {
	c.interceptWrites(func(request exchange) ([]byte, error) {
		_, _ = c.serve(request)
		return nil, errors.New("connection reset")
	})
}

// openAccountOutbox creates the account "ada" with key and writeLimit, and returns its outbox in storage.
func (c *fakeCluster) openAccountOutbox(storage proofjoin.Storage, key *proofjoin.Key, writeLimit int) *proofjoin.Outbox {
	c.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{key.PublicKey()}, WriteLimit: writeLimit}))
	outbox, err := c.startApp(storage, proofjoin.Options{}).GetOutbox("ada")
	requireSuccess(c.t, err)
	return outbox
}

func TestCancelStopsTheAttemptsOfARunningFlush(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"while it reads the time": time.Minute, "while it repeats the write": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				storage := newMemoryStorage()
				outbox, otherHandle := getOutbox(t, cluster.startApp(storage, proofjoin.Options{})), getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
				sequence := enqueue(t, outbox, "a", putProfile("ada", "Ada"))
				cluster.disconnect()
				time.Sleep(idleTime)
				time.AfterFunc(3*time.Second, func() {
					if err := otherHandle.Cancel(sequence); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Second)
					cluster.intercept(nil)
				})
				requireOutcomes(t, outbox, cluster.admin, "a canceled 0")
				requireName(t, cluster.openSession(proofjoin.Options{}), "")
			})
		})
	}
}

func TestEntryThatIsCanceledDuringASignatureIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		signer := wrapSigner(generateECDSAKey(t, elliptic.P256()))
		signMessage, key := signer.signMessage, newSignerKey(t, signer)
		var signatureCount atomic.Int32
		outbox := cluster.openAccountOutbox(newMemoryStorage(), key, 0)
		signer.signMessage = func(message []byte, options crypto.SignerOpts) ([]byte, error) {
			if signatureCount.Add(1) == 2 {
				if err := outbox.Cancel(3); err != nil {
					t.Error(err)
				}
			}
			return signMessage(message, options)
		}
		for _, label := range []string{"a", "b", "c"} {
			enqueue(t, outbox, label, putProfile("ada", label))
		}
		requireOutcomes(t, outbox, key, "a  0", "b  0", "c canceled 0")
	})
}

func TestRejectedEntryDoesNotBlockAnAccountWithAWriteLimit(t *testing.T) {
	for _, writeLimit := range []int{2, 10} {
		t.Run(fmt.Sprint(writeLimit), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const likeCount = 7
				key := proofjoin.GenerateKey("ada")
				outbox := cluster.openAccountOutbox(newMemoryStorage(), key, writeLimit)
				enqueue(t, outbox, "edit", proofjoin.Update("posts", proofjoin.Fields{"id": "absent", "text": "edited"}))
				for index := range likeCount {
					enqueue(t, outbox, "like", social.Like("ada", fmt.Sprint(index)))
				}
				counts := map[string]int{}
				for range likeCount + 2 {
					if err := outbox.Flush(t.Context(), key, func(outcome proofjoin.OutboxOutcome) error {
						counts[outcome.Reason]++
						return nil
					}); err == nil {
						break
					}
					time.Sleep(time.Minute)
				}
				if expected := map[string]int{"": likeCount, "condition_failed": 1}; !maps.Equal(counts, expected) {
					t.Errorf("the outcomes by reason are %v, expected %v", counts, expected)
				}
			})
		})
	}
}

func TestOutboxDrainsOverAnUplinkThatCarriesOneEntry(t *testing.T) {
	for textBytes, bytesPerSecond := range map[int]int{4_000: 4_000, 12_000: 16_000, 16_300: 8_000} {
		t.Run(fmt.Sprint(textBytes), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{}))
				var expected []string
				for index := range 10 {
					enqueue(t, outbox, "post", social.PutPost(social.Draft{ID: fmt.Sprint(index), Owner: "ada", Topic: "go", Text: strings.Repeat("x", textBytes)}))
					expected = append(expected, "post  0")
				}
				cluster.limitUplink(bytesPerSecond)
				requireOutcomes(t, outbox, cluster.admin, expected...)
			})
		})
	}
}

func TestOutboxOfADeletedAccountDeliversItsOutcomes(t *testing.T) {
	for name, expected := range map[string][]string{
		"the handler fails":    {"deletion  0", "late account_deleted 0"},
		"the response is lost": {"deletion account_deleted 0", "late account_deleted 0"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				key := proofjoin.GenerateKey("ada")
				outbox := cluster.openAccountOutbox(newMemoryStorage(), key, 0)
				enqueue(t, outbox, "deletion", proofjoin.DeleteAccount("ada"))
				enqueue(t, outbox, "late", social.Like("ada", "p"))
				expectedError := errDiskFull
				if name == "the response is lost" {
					cluster.loseWriteResponses()
					expectedError = proofjoin.ErrUnavailable
				}
				requireClass(t, outbox.Flush(t.Context(), key, func(proofjoin.OutboxOutcome) error { return errDiskFull }), expectedError)
				cluster.intercept(nil)
				_, err := cluster.openSession(proofjoin.Options{}).WaitForAccountDeletion(t.Context(), "ada")
				requireSuccess(t, err)
				requireOutcomes(t, outbox, key, expected...)
			})
		})
	}
}

// undeletingStorage loses each Delete, as a power loss can.
type undeletingStorage struct{ *memoryStorage }

func (undeletingStorage) Delete(string) error { return nil }

func TestDeletedOutboxStaysEmptyAfterAPowerLoss(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := undeletingStorage{newMemoryStorage()}
		outbox := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		enqueue(t, outbox, "discarded", putProfile("ada", "Ada"))
		requireSuccess(t, outbox.Delete(t.Context()))
		outbox = getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		enqueue(t, outbox, "new", putProfile("bob", "Bob"))
		requireOutcomes(t, outbox, cluster.admin, "new  0")
	})
}

func TestDeletionOfAnEmptyOutboxUsesUpNoPosition(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.startApp(newMemoryStorage(), proofjoin.Options{})
		outbox := getOutbox(t, session)
		for range 3 {
			enqueue(t, outbox, "a", putProfile("ada", "Ada"))
			cluster.loseWriteResponses()
			requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrUnavailable)
			cluster.intercept(nil)
			requireOutcomes(t, outbox, cluster.admin, "a  0")
			requireSuccess(t, outbox.Delete(t.Context()))
		}
		if positions, err := session.FetchPositions(t.Context(), "admin"); len(positions) != 1 {
			t.Errorf("the account has %d positions with error %v, expected 1", len(positions), err)
		}
	})
}

func TestDamagedEntryDoesNotStopTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := newMemoryStorage()
		outbox := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		for _, label := range []string{"a", "flipped", "missing", "d"} {
			enqueue(t, outbox, label, putProfile("ada", label))
		}
		for name, data := range storage.values {
			if strings.HasSuffix(name, "-2") {
				data[len(data)/2] ^= 1
			} else if strings.HasSuffix(name, "-3") {
				delete(storage.values, name)
			}
		}
		requireOutcomes(t, outbox, cluster.admin, "a  0", " damaged 0", " damaged 0", "d  0")
	})
}

// dropNewHeadFields leaves of the outbox's head what the SDK of release 39b53940 reads, and saves again.
func dropNewHeadFields(t *testing.T, backend *memoryStorage) {
	t.Helper()
	name := fmt.Sprintf("outbox-%.16x", sha256.Sum256([]byte("admin")))
	records := storage.Records{Backend: backend, ClusterID: certificate.ClusterID(backend.values[name][1:])}
	var head struct {
		PositionName string `json:"position_name"`
		First        uint64 `json:"first"`
		Next         uint64 `json:"next"`
		Position     []byte `json:"position"`
	}
	_, err := records.LoadJSON(name, &head)
	requireSuccess(t, err)
	requireSuccess(t, records.SaveJSON(name, &head))
}

func TestHeadWithUndeliveredOutcomesIsValidForRelease39b53940(t *testing.T) {
	outcomes := []string{"a  0", "b  0", "c  0", "d  0", "canceled canceled 0", "e  0", "f  0"}
	for deliveredCount := range outcomes {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d delivered, Restart %t", deliveredCount, restarts), func(t *testing.T) {
				simulate(t, func(t *testing.T, cluster *fakeCluster) {
					backend := newMemoryStorage()
					outbox := getOutbox(t, cluster.startApp(backend, proofjoin.Options{}))
					for _, outcome := range outcomes {
						// The condition rejects an entry that is repeated.
						label := strings.Fields(outcome)[0]
						if sequence := enqueue(t, outbox, label, putProfile(label, label).IfAbsent()); label == "canceled" {
							requireSuccess(t, outbox.Cancel(sequence))
						}
					}
					requireClass(t, outbox.Flush(t.Context(), cluster.admin, func(outcome proofjoin.OutboxOutcome) error {
						if outcome.Sequence > uint64(deliveredCount) {
							return errDiskFull
						}
						return nil
					}), errDiskFull)
					if restarts {
						requireSuccess(t, outbox.Restart(t.Context()))
					}
					dropNewHeadFields(t, backend)
					requireOutcomes(t, outbox, cluster.admin, outcomes[deliveredCount:]...)
				})
			})
		}
	}
}

func TestOutboxWithALongTimeoutSendsRequestsThatArriveInTime(t *testing.T) {
	const bytesPerSecond, arrivalTimeout = 8000, 10 * time.Second
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{Timeout: time.Minute}))
		var expected []string
		for index := range 9 {
			enqueue(t, outbox, "post", social.PutPost(social.Draft{ID: fmt.Sprint(index), Owner: "ada", Topic: "go", Text: strings.Repeat("x", 16_000)}))
			expected = append(expected, "post  0")
		}
		cluster.interceptWrites(func(request exchange) ([]byte, error) {
			uploadTime := time.Duration(len(request.body)) * time.Second / bytesPerSecond
			if err := sleep(request.ctx, min(uploadTime, arrivalTimeout)); err != nil || uploadTime > arrivalTimeout {
				return nil, errors.New("the body did not arrive")
			}
			return cluster.serve(request)
		})
		requireOutcomes(t, outbox, cluster.admin, expected...)
	})
}

func TestEntryThatIsDamagedAfterItsAttemptCausesNoDivergence(t *testing.T) {
	for _, testCase := range []struct {
		name                    string
		damagedSequence         int
		isCanceled, isDelivered bool
		expected                []string
	}{
		{"the first of a request", 2, false, true, []string{"  0", "c  0", "d  0"}},
		{"the last of a request", 4, false, true, []string{"b  0", "c  0", "  0"}},
		{"a skipped one", 2, true, true, []string{" canceled 0", "c  0", "d  0"}},
		{"one of a lost request", 3, false, false, []string{"b  0", " damaged 0", "d  0"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				backend := newMemoryStorage()
				outbox := getOutbox(t, cluster.startApp(backend, proofjoin.Options{}))
				for _, label := range []string{"a", "b", "c", "d"} {
					enqueue(t, outbox, label, putProfile(label, label).IfAbsent())
				}
				if testCase.isCanceled {
					requireSuccess(t, outbox.Cancel(uint64(testCase.damagedSequence)))
				}
				requireClass(t, outbox.Flush(t.Context(), cluster.admin, func(proofjoin.OutboxOutcome) error {
					if cluster.disconnect(); testCase.isDelivered {
						cluster.loseWriteResponses()
					}
					return nil
				}), proofjoin.ErrUnavailable)
				// This attempt has only one entry, and must not shorten the record of the last one.
				cluster.disconnect()
				requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrUnavailable)
				cluster.intercept(nil)
				for name, data := range backend.values {
					if strings.HasSuffix(name, fmt.Sprint("-", testCase.damagedSequence)) {
						data[len(data)/2] ^= 1
					}
				}
				requireOutcomes(t, outbox, cluster.admin, testCase.expected...)
			})
		})
	}
}

// An operator whose writes are all small may allow only the paths of 39b53940 in a proxy.
func TestOutboxOfSmallEntriesDrainsWithoutTheUploadPathAfterAFailedFlush(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{}))
		enqueue(t, outbox, "profile", putProfile("ada", "Ada"))
		failRequest := func(exchange) ([]byte, error) { return nil, errors.New("the path is unreachable") }
		cluster.interceptWrites(failRequest)
		requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrUnavailable)
		cluster.interceptPath(api.SubmitPath, failRequest)
		requireOutcomes(t, outbox, cluster.admin, "profile  0")
	})
}

// One copy of the entry takes under 4 s, but the hedges of a write of up to 16,000 bytes share the uplink.
func TestKnownIssueHedgesOfAnOutboxEntryFillASlowUplink(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{}))
		enqueue(t, outbox, "post", social.PutPost(social.Draft{ID: "p", Owner: "ada", Topic: "go", Text: strings.Repeat("x", 15_000)}))
		cluster.limitUplink(4000)
		for range 3 {
			if err := outbox.Flush(t.Context(), cluster.admin, nil); !errors.Is(err, proofjoin.ErrUnavailable) {
				t.Fatalf("error is %v, expected a timeout; if the known issue is fixed, remove it and this test", err)
			}
		}
	})
}

// That release records no digests, so nothing remains from which to compute the position that its request has left.
func TestKnownIssueEntryThatIsDamagedAfterAnAttemptOfRelease39b53940Diverges(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		backend := newMemoryStorage()
		outbox := getOutbox(t, cluster.startApp(backend, proofjoin.Options{}))
		for _, label := range []string{"a", "b", "c", "d"} {
			enqueue(t, outbox, label, putProfile(label, label).IfAbsent())
		}
		requireClass(t, outbox.Flush(t.Context(), cluster.admin, func(proofjoin.OutboxOutcome) error {
			cluster.disconnect()
			cluster.loseWriteResponses()
			return nil
		}), proofjoin.ErrUnavailable)
		cluster.intercept(nil)
		dropNewHeadFields(t, backend)
		for name, data := range backend.values {
			if strings.HasSuffix(name, "-2") {
				data[len(data)/2] ^= 1
			}
		}
		requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrOutboxDiverged)
	})
}
