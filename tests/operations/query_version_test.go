package operations

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestAmbiguousQueryOrUnknownQueryVersionRequiresAnUpgrade(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	url := f.getEndpoint(0) + api.QueryPath
	unmarkedCursor := query.NewCursor(append(schema.AppendInt(nil, 1), "p\x00"...))
	encodeRequest := func(queryVersion byte, members string, cursor []byte) []byte {
		template := `{"collection":"posts","where":[{"field":"topic","value":"go"}]` + members + `}`
		return (&api.QueryRequest{Template: []byte(template), Arguments: []byte{queryVersion, 0, 0, 0}, Cursor: cursor}).Append(nil)
	}
	requireRefusal(t, url, encodeRequest(3, `,"order_by":["created_at"]`, nil), api.UpgradeRequired)
	requireRefusal(t, url, encodeRequest(3, `,"key_of_a_later_version":true`, nil), api.UpgradeRequired)
	for queryVersion, expected := range map[byte]api.Code{1: api.UpgradeRequired, 2: api.BadRequest} {
		requireRefusal(t, url, encodeRequest(queryVersion, "", nil), expected)
		requireRefusal(t, url, encodeRequest(queryVersion, `,"index":"by_topic"`, unmarkedCursor), expected)
		requireRefusal(t, url, encodeRequest(queryVersion, `,"order_by":["text"]`, nil), api.BadRequest)
		feed := encodeRequest(queryVersion, `,"order_by":["created_at"]`, unmarkedCursor)
		if response := sendRequest(t, http.MethodPost, url, bytes.NewReader(feed)); response.statusCode != http.StatusOK {
			t.Errorf("a feed of query version %d has status %d and body %q, expected 200", queryVersion, response.statusCode, response.body)
		}
	}
}
