package sdk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// singleAttempt shows each failure to the caller.
func singleAttempt() proofjoin.Options { return proofjoin.Options{MaxAttempts: 1} }

func (c *fakeCluster) applyPosts(count int) {
	operations := []proofjoin.Operation{putProfile("ada", "Ada"), social.Like("bob", "p01")}
	for index := range count {
		text := fmt.Sprintf("post number %d, which is long enough to be hashed", index)
		operations = append(operations, social.PutPost(social.Draft{ID: fmt.Sprintf("p%02d", index), Owner: "ada", Topic: "go", Text: text}))
	}
	c.apply(operations...)
}

// editResponses makes every replica apply edit to its answers to queries.
func (c *fakeCluster) editResponses(edit func(*api.ProofResponse)) {
	c.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
		body, err := c.serve(request)
		if err != nil {
			return nil, err
		}
		response := decode[api.ProofResponse](c.t, bytes.Clone(body))
		edit(response)
		return response.Append(nil), nil
	})
}

func TestBuiltQueryIsAnsweredInOneRequestAndPages(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.applyPosts(5)
		query := proofjoin.From("posts").Where("topic", proofjoin.Equal, proofjoin.Parameter("topic")).OrderBy("created_at").Descending().Limit(2).
			Join("author", proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parent("owner"))).
			Join("likes", proofjoin.From("likes").Where("post", proofjoin.Equal, proofjoin.Parent("id")).Count()).
			Sibling("profiles", proofjoin.From("profiles")).Build().Bind("topic", "go")
		session, requestCount := cluster.openSession(proofjoin.Options{}), cluster.countRequests(api.QueryPath)
		var rows []string
		for cursor, pageCount := "", 1; ; pageCount++ {
			result, err := session.Query(t.Context(), query.WithCursor(cursor))
			requireSuccess(t, err)
			if count := cluster.countRequests(api.QueryPath) - requestCount; count != pageCount || result.Sibling("profiles").Len() != 1 {
				t.Fatalf("%d pages took %d requests, and have %d profiles", pageCount, count, result.Sibling("profiles").Len())
			}
			if hasSchema := result.ResponseBytes > len(cluster.getBlock(0).schema.JSON); hasSchema != (pageCount == 1) {
				t.Errorf("page %d has %d bytes, expected the schema in the first page only", pageCount, result.ResponseBytes)
			}
			for row := range result.Page().All() {
				rows = append(rows, fmt.Sprint(row.GetString("id"), row.GetJoin("author").At(0).GetString("name"), row.GetJoin("likes").Count()))
			}
			if cursor = result.NextCursor(); cursor == "" {
				break
			}
		}
		if difference := cmp.Diff([]string{"p04Ada0", "p03Ada0", "p02Ada0", "p01Ada1", "p00Ada0"}, rows); difference != "" {
			t.Error(difference)
		}
	})
}

func TestScanLimitEndsAnAntiJoinEarly(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.applyPosts(5)
		likes := proofjoin.From("likes").Where("post", proofjoin.Equal, proofjoin.Parent("id"))
		result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), proofjoin.From("posts").Exclude(likes).ScanLimit(3).Build())
		requireSuccess(t, err)
		if page := result.Page(); page.Len() != 2 || page.At(1).GetString("id") != "p02" || result.NextCursor() == "" {
			t.Errorf("the page is %v with cursor %q, expected p00, p02 and a cursor", page.Decode(), result.NextCursor())
		}
	})
}

func TestInvalidQueryGetsTheClientsOwnError(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		parsed, err := proofjoin.ParseQuery([]byte("{\n\"collection\": \"posts\",\n\"where\": [{\"field\": \"colour\", \"value\": 1}]}"))
		requireSuccess(t, err)
		posts := proofjoin.From("posts")
		for expected, query := range map[string]proofjoin.Query{
			"line 3":     parsed,
			"index":      posts.Where("text", proofjoin.Equal, "x").Build(),
			"no value":   posts.Where("id", proofjoin.Equal, proofjoin.Parameter("id")).Build(),
			"not one":    posts.Build().WithCursor("not base64!"),
			"cursor":     posts.Build().WithCursor("AAAA"),
			"limit":      posts.Build().WithLimit(-1),
			"zero Query": {},
			"json":       posts.Where("id", proofjoin.Equal, func() {}).Build(),
		} {
			session := cluster.openSession(proofjoin.Options{})
			for range 2 { // The first call has no cached schema.
				_, err := session.Query(t.Context(), query)
				if !errors.Is(err, proofjoin.ErrInvalidRequest) || !strings.Contains(err.Error(), expected) {
					t.Errorf("error is %v, expected an invalid request that mentions %q", err, expected)
				}
			}
		}
	})
}

func TestClientFollowsASchemaChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		reader, writer := cluster.openSession(proofjoin.Options{}), cluster.openSession(proofjoin.Options{})
		requireName(t, reader, "")
		requireName(t, writer, "")
		const notes = `,{"name":"notes","fields":[{"name":"id","type":"string","max_bytes":8}],"primary_key":["id"]}]}`
		cluster.apply(cluster.newSetSchema(socialschema.JSON[:strings.LastIndex(socialschema.JSON, "]")] + notes))
		_, err := writer.Write(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "n"}))
		requireSuccess(t, err)
		result, err := reader.Query(t.Context(), proofjoin.From("notes").Build())
		if err != nil || result.Page().At(0).GetString("id") != "n" {
			t.Fatalf("query of the new collection: %v", err)
		}
	})
}

func TestExpectedSchemaSavesItsTransferOnlyIfItIsTheClusters(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		// Under the other schema, the name would read as the empty bio.
		other := strings.NewReplacer(`"name": "name"`, `"name": "bio"`, `"name": "bio"`, `"name": "name"`).Replace(socialschema.JSON)
		withPrivateKey := strings.Replace(socialschema.JSON, `"version": 1`, `"version": 1, "change_stream": {"max_changes": 9}`, 1)
		for expected, isSent := range map[string]bool{socialschema.JSON: false, withPrivateKey: false, other: true} {
			info := requireName(t, cluster.openSession(proofjoin.Options{ExpectedSchema: []byte(expected)}), "Ada")
			if (info.ResponseBytes > len(cluster.getBlock(0).schema.JSON)) != isSent {
				t.Errorf("the response has %d bytes, expected it to hold the schema: %t", info.ResponseBytes, isSent)
			}
		}
	})
}

// Every byte of a response is signed, hashed or checked, the first one and the certificate included.
func TestEveryChangedOrTruncatedResponseFails(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		session := cluster.openSession(proofjoin.Options{MaxAttempts: 1, ProofCacheBytes: -1})
		info := requireName(t, session, "Ada")
		time.Sleep(blockInterval)
		var honest []byte
		cluster.intercept(func(request exchange) (_ []byte, err error) {
			honest, err = cluster.serve(request)
			return nil, errors.Join(err, errors.New("recorded"))
		})
		requireReadError(t, session, proofjoin.ErrUnavailable)
		// A changed certificate comes first, because a verified header is not verified again.
		for index := range 2 * len(honest) {
			changed := bytes.Clone(honest)
			if index < len(honest) {
				changed[index] ^= 0x08
			} else {
				changed = changed[:index-len(honest)]
			}
			cluster.interceptPath(api.QueryPath, func(exchange) ([]byte, error) { return changed, nil })
			if _, _, err := readName(t.Context(), session); err == nil || session.Height() != info.Height {
				t.Fatalf("variant %d of %d bytes gave error %v and height %d, expected an error and %d", index, len(honest), err, session.Height(), info.Height)
			}
		}
		cluster.interceptPath(api.QueryPath, func(exchange) ([]byte, error) { return honest, nil })
		requireName(t, session, "Ada")
	})
}

func TestForgedMetadataAndDowngradesFail(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		cluster.isHalted.Store(true)
		header, voters := cluster.getBlock(0).header, cluster.getVoters()
		signedAs := func(edit func(*certificate.Header)) func(*api.ProofResponse) {
			return func(response *api.ProofResponse) {
				forged := voters.Certify(header)
				edit(&forged.Header)
				response.Certificate = forged.Append(nil)
			}
		}
		certifiedBy := func(certified *certificate.Certificate) func(*api.ProofResponse) {
			return func(response *api.ProofResponse) { response.Certificate = certified.Append(nil) }
		}
		otherCluster := header
		otherCluster.ClusterID[0]++
		invalid, upgrade := proofjoin.ErrInvalidProof, proofjoin.ErrUpgradeRequired
		for name, forgery := range map[string]struct {
			edit  func(*api.ProofResponse)
			class error
		}{
			"height":              {signedAs(func(h *certificate.Header) { h.Height++ }), invalid},
			"time":                {signedAs(func(h *certificate.Header) { h.Timestamp++ }), invalid},
			"next signer set":     {signedAs(func(h *certificate.Header) { h.NextSignerSetHash[0]++ }), invalid},
			"epoch":               {signedAs(func(h *certificate.Header) { h.Epoch++ }), proofjoin.ErrStaleRoot},
			"other cluster":       {certifiedBy(voters.Certify(otherCluster)), invalid},
			"too few signers":     {certifiedBy(voters.Certify(header, 0, 1)), invalid},
			"other signers":       {certifiedBy(certificatetest.NewVoters(t, 0, 8).Certify(header, 0, 1, 7)), invalid},
			"other root":          {certifiedBy(voters.Certify(cluster.getBlock(1).header)), invalid},
			"no certificate":      {func(r *api.ProofResponse) { r.Certificate = nil }, invalid},
			"no proof":            {func(r *api.ProofResponse) { r.Proof = nil }, invalid},
			"trailing byte":       {func(r *api.ProofResponse) { r.Proof = append(r.Proof, 0) }, invalid},
			"older proof version": {func(r *api.ProofResponse) { r.Proof[0]-- }, upgrade},
			"newer proof version": {func(r *api.ProofResponse) { r.Proof[0]++ }, upgrade},
			"header version":      {func(r *api.ProofResponse) { r.Certificate[0]-- }, upgrade},
		} {
			cluster.editResponses(forgery.edit)
			session := cluster.openSession(singleAttempt())
			if _, _, err := readName(t.Context(), session); !errors.Is(err, forgery.class) || session.Height() != 0 {
				t.Errorf("%s: error is %v and height %d, expected %q and 0", name, err, session.Height(), forgery.class)
			}
		}
	})
}

func TestTamperedFeedIsRefusedAndRetriedElsewhere(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.applyPosts(9)
		feedQuery := social.FeedQuery{Topic: "go", Limit: 6}
		otherPage := func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
			request.Template = socialschema.GetFeedTemplate(socialschema.AuthorTimeline, false)
			return upstream(request)
		}
		for name, attack := range map[string]tamper.Attack{
			"omit": tamper.Omit("posts"), "inject": tamper.Inject("posts"), "swap": tamper.Swap("posts"), "other page": otherPage,
		} {
			cluster.intercept(func(request exchange) ([]byte, error) {
				if request.path != api.QueryPath {
					return cluster.serve(request)
				}
				response, err := attack(*decode[api.QueryRequest](t, request.body), func(request api.QueryRequest) (api.ProofResponse, error) {
					body, err := cluster.serveQuery(&request)
					return *decode[api.ProofResponse](t, body), err
				})
				return response.Append(nil), err
			}, "r0", "r1", "r2")
			_, err := social.ReadFeed(t.Context(), cluster.openSession(proofjoin.Options{Endpoints: []string{"http://r0"}}), feedQuery)
			if !errors.Is(err, proofjoin.ErrInvalidProof) || strings.Contains(err.Error(), "malformed") {
				t.Errorf("%s: error is %v, expected a well-formed, invalid proof", name, err)
			}
			failureCount := 0
			session := cluster.openSession(proofjoin.Options{OnFailure: func(string, error) { failureCount++ }})
			for range 20 {
				feed, err := social.ReadFeed(t.Context(), session, feedQuery)
				if err != nil || feed.Len() != 6 || feed.Endpoint != "http://r3" || failureCount > 3 {
					t.Fatalf("%s: error %v after %d failures, expected the honest feed and each liar to be asked once", name, err, failureCount)
				}
			}
		}
	})
}

func TestHeightNeverDecreases(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		client := cluster.openClient(singleAttempt())
		session := client.NewSession()
		height := requireName(t, session, "Ada").Height
		cluster.intercept(cluster.serveAt(height - 1))
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		saved, err := session.Save()
		requireSuccess(t, err)
		restored, err := cluster.openClient(singleAttempt()).RestoreSession(saved)
		requireSuccess(t, err)
		requireReadError(t, restored, proofjoin.ErrStaleRoot)
		// The same root is fresh enough for a session that has seen no later one.
		requireName(t, client.NewSession(), "")
	})
}

func TestAnswerThatAConcurrentCallOvertakesIsNotDelivered(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(singleAttempt())
		// Otherwise both calls would wait for the same nonce exchange.
		requireName(t, session, "")
		cluster.intercept(func(request exchange) ([]byte, error) {
			body, err := cluster.serve(request)
			time.Sleep(2 * time.Second)
			return body, err
		})
		var slowCall sync.WaitGroup
		var slowErr error
		slowCall.Go(func() { _, _, slowErr = readName(t.Context(), session) })
		time.Sleep(time.Second)
		cluster.intercept(nil)
		requireName(t, session, "")
		slowCall.Wait()
		requireClass(t, slowErr, proofjoin.ErrStaleRoot)
	})
}

func TestSnapshotReadsOneHeightWhateverItsAge(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		receipt := cluster.apply(putProfile("ada", "first"))
		client := cluster.openClient(proofjoin.Options{})
		leased, err := client.NewSession().LeaseSnapshot(t.Context())
		requireSuccess(t, err)
		cluster.apply(putProfile("ada", "second"))
		time.Sleep(time.Minute)
		requireName(t, client.NewSession(), "second")
		requireName(t, leased, "first")
		requireName(t, client.AtHeight(receipt.Height), "first")
		requireReadError(t, client.AtHeight(0), proofjoin.ErrInvalidRequest)
		cluster.intercept(cluster.serveAt(0))
		requireReadError(t, leased, proofjoin.ErrInvalidProof)
		cluster.intercept(func(exchange) ([]byte, error) { return nil, api.Refusef(api.NotRetained, "pruned") })
		requireReadError(t, leased, proofjoin.ErrNotRetained)
	})
}

func TestClientFollowsEpochsAndRefusesRetiredVoters(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		retired := cluster.getVoters()
		cluster.changeVoters(6)
		cluster.changeVoters(2)
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "Ada")
		saved, err := session.Save()
		requireSuccess(t, err)
		cluster.editResponses(func(response *api.ProofResponse) {
			header := cluster.getBlock(0).header
			header.Epoch, header.Height = 0, header.Height+1000
			response.Certificate = retired.Certify(header).Append(nil)
		})
		requireReadError(t, session, proofjoin.ErrStaleRoot)
		restored, err := cluster.openClient(proofjoin.Options{}).RestoreSession(saved)
		requireSuccess(t, err)
		requireReadError(t, restored, proofjoin.ErrStaleRoot)
	})
}

func TestTransitionWithoutAQuorumIsNotFollowed(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		first := cluster.getVoters()
		cluster.changeVoters(6)
		last := cluster.getBlock(cluster.getBlock(0).header.Height - 1).header
		forged := certificate.NewTransition(first.Certify(last, 0, 1), cluster.getVoters().Set).Append(nil)
		cluster.interceptPath(api.EpochsPath, func(exchange) ([]byte, error) {
			return (&api.EpochsResponse{Transitions: [][]byte{forged}}).Append(nil), nil
		})
		requireReadError(t, cluster.openSession(proofjoin.Options{}), proofjoin.ErrStaleRoot)
	})
}

func TestFailuresHaveTheirClass(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for code, class := range map[api.Code]error{
			api.Unavailable: proofjoin.ErrUnavailable, api.Overloaded: proofjoin.ErrOverloaded, api.Lagging: proofjoin.ErrStaleRoot,
			api.UpgradeRequired: proofjoin.ErrUpgradeRequired, api.TooLarge: proofjoin.ErrInvalidRequest, 200: proofjoin.ErrUnavailable,
		} {
			cluster.intercept(func(exchange) ([]byte, error) { return nil, api.Refusef(code, "\x1b[2J") })
			_, _, err := readName(t.Context(), cluster.openSession(proofjoin.Options{}))
			if !errors.Is(err, class) || strings.Contains(err.Error(), "\x1b") {
				t.Errorf("refusal %s gave %q, expected class %q and no control character", code, err, class)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, _, err := readName(ctx, cluster.openSession(proofjoin.Options{}))
		requireClass(t, err, context.Canceled)
	})
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for expected, options := range map[string]proofjoin.Options{
			"endpoint": {Endpoints: []string{"localhost:7000"}}, "MaxAge": {MaxAge: -1}, "WriteLifetime": {WriteLifetime: time.Minute},
		} {
			if _, err := proofjoin.NewClient(cluster.manifest.Marshal(), options); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected one about %s", err, expected)
			}
		}
		client := cluster.openClient(proofjoin.Options{})
		saved, err := client.NewSession().Save()
		requireSuccess(t, err)
		for _, changed := range []string{"", "{}", strings.Replace(string(saved), `"07`, `"08`, 1), strings.Replace(string(saved), "}", `,"unresolved_writes":[null]}`, 1)} {
			if _, err := client.RestoreSession([]byte(changed)); err == nil {
				t.Errorf("saved session %q was restored", changed)
			}
		}
	})
}

func TestLiteralWithInvalidUTF8DoesNotMatchTheReplacementCharacter(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("\ufffd", "Ada"))
		session, profiles := cluster.openSession(proofjoin.Options{}), proofjoin.From("profiles")
		for _, built := range []proofjoin.Query{
			profiles.Where("owner", proofjoin.Equal, "\xff").Build(),
			profiles.Join("other", profiles.Where("owner", proofjoin.In, []string{"\xff"})).Build().BypassJoinIndex(),
		} {
			_, err := session.Query(t.Context(), built)
			requireClass(t, err, proofjoin.ErrInvalidRequest)
		}
	})
}
