package trust_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const restoreHeight = 1_800_000_000_000

func TestConflictRules(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	first := certificate.Header{Height: 10, Timestamp: 1000}
	restored := certificate.Header{Height: restoreHeight, Timestamp: 1000}
	for name, test := range map[string]struct {
		lower, higher  certificate.Header
		expectedReason string
	}{
		"one header with other signers":     {first, first, ""},
		"the next header":                   {first, certificate.Header{Height: 11, Timestamp: 1001, PreviousHash: first.Hash()}, ""},
		"a later header in the same slot":   {first, certificate.Header{Height: 266, Timestamp: 2000, PreviousHash: certificate.Hash{1}}, ""},
		"a restore after a fast clock":      {first, certificate.Header{Height: restoreHeight, Timestamp: 900, PreviousHash: certificate.Hash{1}}, ""},
		"a restore at the last height":      {restored, certificate.Header{Height: restoreHeight + 1, Timestamp: 900}, ""},
		"two roots":                         {first, certificate.Header{Height: 10, Timestamp: 1000, StateRoot: certificate.Hash{1}}, "height 10 has two headers"},
		"two timestamps after a restore":    {restored, certificate.Header{Height: restoreHeight, Timestamp: 1001}, "has two headers"},
		"another previous header":           {first, certificate.Header{Height: 11, Timestamp: 1001, PreviousHash: certificate.Hash{1}}, "height 11 follows another header"},
		"a greater height, earlier in time": {first, certificate.Header{Height: 5000, Timestamp: 999}, "height 5000 has an earlier timestamp"},
	} {
		t.Run(name, func(t *testing.T) {
			pair := [2]*certificate.Certificate{voters.Certify(test.lower), voters.Certify(test.higher, 1, 2, 3)}
			expected := [2]string{trust.EncodeCertificate(pair[0]), trust.EncodeCertificate(pair[1])}
			// The bits select the order, and which of the two certificates come from a saved session.
			for variant := range 8 {
				store := trust.NewStore(certificate.ClusterID{}, voters.Set)
				for step := range 2 {
					var err error
					if index := step ^ variant>>2; variant>>step&1 == 1 {
						err = store.LoadCertificates(expected[index : index+1])
					} else {
						_, err = store.VerifyCertificate(pair[index].Append(nil))
					}
					if err != nil && !errors.Is(err, trust.ErrConflict) {
						t.Fatal(err)
					}
				}
				conflict, isConflict := errors.AsType[*trust.ConflictError](store.CheckConflict())
				if isConflict != (test.expectedReason != "") || isConflict && !strings.Contains(conflict.Reason, test.expectedReason) {
					t.Fatalf("variant %d: the conflict is %v, expected the reason %q", variant, conflict, test.expectedReason)
				}
				if isConflict && conflict.Certificates != expected && conflict.Certificates != [2]string{expected[1], expected[0]} {
					t.Errorf("variant %d: the evidence is %q, expected %q", variant, conflict.Certificates, expected)
				}
			}
		})
	}
}

func TestCertificateWithoutAQuorumProvesNoConflict(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	valid := voters.Certify(certificate.Header{Height: 10})
	forged := voters.Certify(certificate.Header{Height: 10, Timestamp: 1}, 0, 1)
	saved := []string{trust.EncodeCertificate(forged)}
	store := trust.NewStore(certificate.ClusterID{}, voters.Set)
	if err := store.LoadCertificates(saved); err != nil {
		t.Fatal(err)
	}
	requireInvalid := func(err error) {
		t.Helper()
		if !errors.Is(err, certificate.ErrInvalid) || store.CheckConflict() != nil {
			t.Fatalf("the error is %v and the conflict %v, expected an invalid certificate and no conflict", err, store.CheckConflict())
		}
	}
	_, err := store.VerifyCertificate(forged.Append(nil))
	requireInvalid(err)
	if _, err := store.VerifyCertificate(valid.Append(nil)); err != nil {
		t.Fatal(err)
	}
	_, err = store.VerifyCertificate(forged.Append(nil))
	requireInvalid(err)
	requireInvalid(store.LoadCertificates(saved))
}

func TestOneOfTwoConcurrentConflictingCertificatesFails(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 1)
	for range 20 {
		store := trust.NewStore(certificate.ClusterID{}, voters.Set)
		var group sync.WaitGroup
		var results [2]error
		for index := range results {
			data := voters.Certify(certificate.Header{Height: 10, Timestamp: int64(index)}).Append(nil)
			group.Go(func() { _, results[index] = store.VerifyCertificate(data) })
		}
		if group.Wait(); !errors.Is(errors.Join(results[:]...), trust.ErrConflict) {
			t.Fatalf("the errors are %v, expected a conflict", results)
		}
	}
}

// BenchmarkCompareWithAFullHistory measures what a new certificate costs beside its pairing.
func BenchmarkCompareWithAFullHistory(b *testing.B) {
	voters := certificatetest.NewVoters(b, 0, 1)
	store := trust.NewStore(certificate.ClusterID{}, voters.Set)
	for height := range uint64(256) {
		if _, err := store.VerifyCertificate(voters.Certify(certificate.Header{Height: height}).Append(nil)); err != nil {
			b.Fatal(err)
		}
	}
	saved := store.SaveCertificates()
	for b.Loop() {
		if err := store.LoadCertificates(saved); err != nil {
			b.Fatal(err)
		}
	}
}
