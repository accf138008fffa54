package sdk

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestResultHasTheVerifiedCertificateOfItsHeader(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{TrustWallClock: true})
		session := client.NewSession()
		requireCertificate := func(querier proofjoin.Querier) uint64 {
			t.Helper()
			info := requireName(t, querier, "")
			if actual, expected := info.Certificate(), hex.EncodeToString(cluster.getBlock(info.Height).certify()); actual != expected {
				t.Fatalf("the certificate is %q, expected %q", actual, expected)
			}
			return info.Height
		}
		height := requireCertificate(session)
		// This response omits the certificate.
		requireCertificate(session)

		// The client does not check the signature of a known header, so it must not expose that one.
		forged := *cluster.getBlock(height)
		data := append([]byte(nil), forged.certify()...)
		data[len(data)-1]++
		forged.certify = func() []byte { return data }
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			query := decode[api.QueryRequest](t, request.body)
			query.Root.KnownHeight = 0
			return proveQuery(&forged, query)
		})
		requireCertificate(session)
		cluster.intercept(nil)

		snapshot := client.AtHeight(height)
		requireCertificate(snapshot)
		time.Sleep(time.Second)
		if requireCertificate(session) == height || requireCertificate(snapshot) != height {
			t.Errorf("expected the session to pass height %d, and the snapshot to stay there", height)
		}
	})
}
