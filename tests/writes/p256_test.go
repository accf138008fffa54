package writes

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// BenchmarkWriteCapacity measures the likes per second that one replica on 4 processors confirms to 4,096 closed-loop
// writers, and its CPU time for each, with either algorithm.
func BenchmarkWriteCapacity(b *testing.B) {
	const accountCount, writerCount = 512, 4096
	for _, algorithm := range []string{"Ed25519", "P-256"} {
		b.Run(algorithm, func(b *testing.B) {
			b.Setenv("GOMAXPROCS", "4")
			running := clustertest.Start(b, cluster.InitOptions{Replicas: 1})
			client, admin := clustertest.OpenClient(b, running, proofjoin.Options{})
			fetchCPUSeconds := func() float64 {
				status, err := running.Replicas[0].FetchStatus(b.Context())
				if err != nil {
					b.Fatal(err)
				}
				return status.CPUSeconds
			}
			keys, creations := make([]*proofjoin.Key, accountCount), make([]proofjoin.Operation, accountCount)
			for index := range keys {
				if keys[index] = proofjoin.GenerateKey(fmt.Sprint("user", index)); algorithm == "P-256" {
					keys[index] = generateP256Key(b, keys[index].Account)
				}
				creations[index] = proofjoin.CreateAccount(proofjoin.Account{Owner: keys[index].Account, Keys: []proofjoin.PublicKey{keys[index].PublicKey()}})
			}
			if _, err := client.NewSession().Write(b.Context(), admin, creations...); err != nil {
				b.Fatal(err)
			}
			var startedCount atomic.Int64
			var writers sync.WaitGroup
			startCPUSeconds := fetchCPUSeconds()
			b.ResetTimer()
			for writer := range writerCount {
				writers.Go(func() {
					session, key := client.NewSession(), keys[writer%accountCount]
					for index := startedCount.Add(1); index <= int64(b.N); index = startedCount.Add(1) {
						if _, err := session.Write(b.Context(), key, social.Like(key.Account, fmt.Sprint(index))); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric((fetchCPUSeconds()-startCPUSeconds)*1e6/float64(b.N), "replica-µs/write")
		})
	}
}

func generateP256Key(t testing.TB, account string) *proofjoin.Key {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	key, err := proofjoin.NewSignerKey(account, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	return key
}
