package certificate_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

func newHeader(epoch uint64, next *certificate.SignerSet) certificate.Header {
	return certificate.Header{
		ClusterID: certificate.ClusterID{1}, Epoch: epoch, Height: 7, Timestamp: 1_800_000_000_000_000,
		StateRoot: certificate.Hash{2}, NonceRoot: certificate.Hash{3}, PreviousHash: certificate.Hash{4},
		NextSignerSetHash: next.Hash(),
	}
}

func TestVerifyCountsQuorum(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	header := newHeader(0, voters.Set)
	for subset := 1; subset < 16; subset++ {
		positions := slices.Collect(certificate.Bitmap{byte(subset)}.All())
		err := voters.Set.Verify(header.ClusterID, voters.Certify(header, positions...))
		if (err == nil) != (len(positions) >= 3) {
			t.Errorf("signers %v with quorum 3: error is %v", positions, err)
		}
	}
}

func TestVerifyRejectsMiscountedQuorum(t *testing.T) {
	voters, larger := certificatetest.NewVoters(t, 0, 4), certificatetest.NewVoters(t, 0, 5)
	header := newHeader(0, voters.Set)
	otherRoot, otherHeight, otherEpoch, otherCluster := header, header, header, header
	otherRoot.StateRoot[0]++
	otherHeight.Height++
	otherEpoch.Epoch++
	otherCluster.ClusterID[0]++
	withLastShare := func(last certificate.Aggregate) *certificate.Certificate {
		sum := certificate.Combine([]certificate.Aggregate{voters.Keys[0].SignShare(&header, 0), voters.Keys[1].SignShare(&header, 1), last})
		return sum.Certify(header)
	}
	for name, invalid := range map[string]*certificate.Certificate{
		"repeated signer":                     voters.Certify(header, 0, 1, 1),
		"repeated signer at another position": withLastShare(voters.Keys[1].SignShare(&header, 2)),
		"non-member":                          larger.Certify(header, 0, 1, 4),
		"non-member beside a quorum":          larger.Certify(header, 0, 1, 2, 4),
		"non-member at a member's position":   withLastShare(larger.Keys[4].SignShare(&header, 2)),
		"last signature of another root":      withLastShare(voters.Keys[2].SignShare(&otherRoot, 2)),
		"last signature of another height":    withLastShare(voters.Keys[2].SignShare(&otherHeight, 2)),
		"another epoch":                       voters.Certify(otherEpoch),
		"another cluster":                     voters.Certify(otherCluster),
		"identity signature":                  {Header: header, Signers: certificate.Bitmap{7}, Signature: certificate.Signature{0xc0}},
		"no signers":                          {Header: header},
	} {
		if err := voters.Set.Verify(header.ClusterID, invalid); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

// checkEveryByteMatters expects verify to accept encoded, and to reject it with any byte changed,
// truncated to any length, or extended.
func checkEveryByteMatters(t *testing.T, encoded []byte, verify func([]byte) error) {
	t.Helper()
	if err := verify(encoded); err != nil {
		t.Fatal(err)
	}
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1 << (offset % 8)
		expected := certificate.ErrInvalid
		if offset == 0 {
			expected = certificate.ErrUnsupportedVersion
		}
		if err := verify(changed); !errors.Is(err, expected) {
			t.Errorf("byte %d changed: error is %v, expected %v", offset, err, expected)
		}
		if err := verify(encoded[:offset]); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("truncated to %d bytes: error is %v, expected ErrInvalid", offset, err)
		}
	}
	if err := verify(append(slices.Clone(encoded), 0)); !errors.Is(err, certificate.ErrInvalid) {
		t.Errorf("extended: error is %v, expected ErrInvalid", err)
	}
}

func TestEveryCertificateByteIsAuthenticated(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	header := newHeader(0, voters.Set)
	checkEveryByteMatters(t, voters.Certify(header).Append(nil), func(data []byte) error {
		decoded, err := certificate.Decode(data)
		if err != nil {
			return err
		}
		return voters.Set.Verify(header.ClusterID, decoded)
	})
}

func TestEveryTransitionByteIsAuthenticated(t *testing.T) {
	first, second := certificatetest.NewVoters(t, 0, 4), certificatetest.NewVoters(t, 1, 2)
	header := newHeader(0, second.Set)
	checkEveryByteMatters(t, certificate.NewTransition(first.Certify(header), second.Set).Append(nil), func(data []byte) error {
		decoded, err := certificate.DecodeTransition(data)
		if err != nil {
			return err
		}
		_, err = first.Set.Advance(header.ClusterID, decoded)
		return err
	})
}

func TestAdvanceFollowsOnlyConsecutiveEpochs(t *testing.T) {
	epochs := []*certificatetest.Voters{certificatetest.NewVoters(t, 0, 4), certificatetest.NewVoters(t, 1, 6), certificatetest.NewVoters(t, 2, 2)}
	clusterID := newHeader(0, epochs[0].Set).ClusterID
	for from, current := range epochs {
		for signedBy, signing := range epochs {
			for to, next := range epochs {
				transition := certificate.NewTransition(signing.Certify(newHeader(uint64(signedBy), next.Set)), next.Set)
				advanced, err := current.Set.Advance(clusterID, transition)
				if (err == nil) != (signedBy == from && to == from+1) {
					t.Errorf("epoch %d to %d, signed by %d: error is %v", from, to, signedBy, err)
				}
				if err == nil && advanced.Verify(clusterID, next.Certify(newHeader(uint64(to), next.Set))) != nil {
					t.Errorf("the advanced set rejects a certificate of epoch %d", to)
				}
			}
		}
	}
}

// FuzzDecode checks that every accepted input is the only encoding of its value, and that
// verification of arbitrary values does not panic.
func FuzzDecode(f *testing.F) {
	voters := certificatetest.NewVoters(f, 0, 2)
	header := newHeader(0, voters.Set)
	share := voters.Keys[0].SignShare(&header, 0)
	f.Add(voters.Certify(header).Append(nil))
	f.Add(certificate.NewTransition(voters.Certify(header), voters.Set).Append(nil))
	f.Add(share.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkEncoding := func(encoded []byte) {
			if !bytes.Equal(encoded, data) {
				t.Fatalf("input %x encodes as %x", data, encoded)
			}
		}
		if decoded, err := certificate.Decode(data); err == nil {
			checkEncoding(decoded.Append(nil))
			if voters.Set.Verify(header.ClusterID, decoded) == nil && decoded.Header != header {
				t.Fatalf("accepted a header that was not signed: %+v", decoded.Header)
			}
		}
		if decoded, err := certificate.DecodeTransition(data); err == nil {
			checkEncoding(decoded.Append(nil))
			if _, err := voters.Set.Advance(header.ClusterID, decoded); err == nil {
				t.Fatal("accepted a transition that was not signed")
			}
		}
		reader := codec.NewReader(data)
		if decoded := certificate.ReadAggregate(&reader); reader.Finish() == nil {
			checkEncoding(decoded.Append(nil))
		}
	})
}

func BenchmarkSignerSet(b *testing.B) {
	for _, count := range []int{4, 60, 1000} {
		voters := certificatetest.NewVoters(b, 0, count)
		header := newHeader(0, voters.Set)
		signed := voters.Certify(header)
		b.Run(fmt.Sprintf("load/%d", count), func(b *testing.B) {
			for b.Loop() {
				if _, err := certificate.NewSignerSet(0, voters.Set.Quorum(), voters.Set.Signers()); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("verify/%d", count), func(b *testing.B) {
			for b.Loop() {
				if err := voters.Set.Verify(header.ClusterID, signed); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(signed.Append(nil))), "certificate-bytes")
		})
	}
}

func BenchmarkSign(b *testing.B) {
	voters := certificatetest.NewVoters(b, 0, 1)
	header := newHeader(0, voters.Set)
	for b.Loop() {
		voters.Keys[0].SignShare(&header, 0)
	}
}

// The values are those of docs/spec/certificate.md. @noble/curves accepts signatures of this form.
func TestSpecificationExample(t *testing.T) {
	voters := new(certificatetest.Voters)
	var signers []certificate.Signer
	for replica := range uint32(4) {
		key := new(certificate.SecretKey)
		if err := key.UnmarshalText(fmt.Appendf(nil, "%064x", replica+1)); err != nil {
			t.Fatal(err)
		}
		voters.Keys, signers = append(voters.Keys, key), append(signers, certificatetest.NewSigner(replica, key))
	}
	set, err := certificate.NewSignerSet(0, 3, signers)
	if err != nil {
		t.Fatal(err)
	}
	header := newHeader(0, set)
	for expected, actual := range map[string]any{
		"9586b1f346f7f0f281d1588d0209cc9815b95722166dcbfa34da8bdb1f78772d72df1f1abed50d27e0246fd0e70b5b21": signers[0].Proof,
		"2cd8bfc1f745b8d3f1ed6baa235c00fdaf1b01f5556146f874c70ed5020215f3":                                 set.Hash(),
		"02198ed8d7ea68bfcb2df7bfcf916a05c204fddb5de78cf704dbe27a9a4a6411":                                 header.Hash(),
		"924c2054719f638e3fe01ec97d0e4b0dd1185e1104d2af93c9f3d1be6d716f9c15c0d0040069fcc1eedaf10ae3fc33b3": voters.Certify(header, 0, 1, 2).Signature,
	} {
		if fmt.Sprintf("%x", actual) != expected {
			t.Errorf("value is %x, expected %s", actual, expected)
		}
	}
}
