package replica

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// BenchmarkIntake times what a write costs the replica that receives it before it executes, without its signature.
// An operation is one write.
func BenchmarkIntake(b *testing.B) {
	const accountCount, requestLength = 1 << 15, 128
	keys, encoded := make([]*manifest.Key, accountCount), make([][]byte, accountCount)
	for index := range keys {
		keys[index] = manifest.GenerateKey(fmt.Sprint("user", index*7919%accountCount))
		encoded[index] = signWrite(b, keys[index]).Bytes
	}
	root, i := newAccountsRoot(b, keys...), newIntake(certificate.ClusterID{}, 0)
	for _, data := range encoded {
		i.verified[getSignaturePrefix(data)] = data
	}
	for _, step := range []struct {
		name string
		run  func(request [][]byte) error
	}{
		{"admit", func(request [][]byte) error {
			_, _, _, err := i.admitWrites(func() *Root { return root }, request, &countingAdmission{maxStepCount: len(request)})
			return err
		}},
		{"validate", func(request [][]byte) (err error) {
			for index := 0; index < len(request) && err == nil; index++ {
				err = write.Validate(request[index])
			}
			return err
		}},
		{"assign", func(request [][]byte) error {
			state.AssignAllowances(root.Schema, request)
			return nil
		}},
		{"parse", func(request [][]byte) error {
			i.verifyBlock(request)
			return nil
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for start := 0; start < b.N; start += requestLength {
				if err := step.run(encoded[start%accountCount:][:requestLength]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
