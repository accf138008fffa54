package sdk

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// requireNoWriteRequest waits for any batch to be sent, and requires that no request has followed the first earlierCount.
func (c *fakeCluster) requireNoWriteRequest(earlierCount int) {
	c.t.Helper()
	if time.Sleep(time.Second); c.countRequests(api.WritePath) != earlierCount {
		c.t.Errorf("the client sent %d write requests, expected %d", c.countRequests(api.WritePath), earlierCount)
	}
}

func TestWatchKeepsTheValuesThatItWasGiven(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"), putProfile("bob", "Bob"))
		owners := []string{"ada"}
		answers := cluster.openSession(proofjoin.Options{}).Watch(t.Context(), proofjoin.From("profiles").Where("owner", proofjoin.In, proofjoin.Parameter("owners")).Build().Bind("owners", owners))
		owners[0] = "bob"
		for result, err := range answers {
			if requireSuccess(t, err); result.Page().At(0).GetString("name") != "Ada" {
				t.Errorf("the watch yields %v, expected the profile of ada", result.Decode())
			}
			break
		}
	})
}

func TestFollowChangesKeepsTheCollectionsThatItWasGiven(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var requested []string
		cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
			requested = decode[api.ChangesRequest](t, request.body).Collections
			return nil, errors.New("connection reset")
		})
		collections := []string{"posts"}
		pages := cluster.openSession(singleAttempt()).FollowChanges(t.Context(), proofjoin.ChangeQuery{Collections: collections})
		collections[0] = "likes"
		for _, err := range pages {
			requireClass(t, err, proofjoin.ErrUnavailable)
		}
		if !slices.Equal(requested, []string{"posts"}) {
			t.Errorf("the request names %q, expected posts", requested)
		}
	})
}

func TestEndedContextSendsNoWrite(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(singleAttempt())
		cluster.interceptPath(api.WritePath, func(exchange) ([]byte, error) { return nil, errors.New("connection reset") })
		pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		_, err = pending.Wait(t.Context())
		requireClass(t, err, proofjoin.ErrUnknownOutcome)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = pending.Wait(ended)
		requireClass(t, err, proofjoin.ErrUnknownOutcome)
		if _, err = session.Write(ended, cluster.admin, putProfile("bob", "Bob")); !errors.Is(err, context.Canceled) || errors.Is(err, proofjoin.ErrUnknownOutcome) {
			t.Errorf("error is %v, expected a cancellation with a known outcome", err)
		}
		cluster.requireNoWriteRequest(1)
	})
}

func TestKeyWithAWrongPublicHalfIsRefusedBeforeItJoinsABatch(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		key := &proofjoin.Key{Account: cluster.admin.Account, PrivateKey: slices.Concat(proofjoin.GenerateKey("other").PrivateKey[:32], cluster.admin.PrivateKey[32:])}
		_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), key, putProfile("ada", "Ada"))
		requireClass(t, err, proofjoin.ErrInvalidRequest)
		cluster.requireNoWriteRequest(0)
	})
}

func TestPreferVerifiedRootDoesNotApplyToAReadOfTheSchema(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{PreferVerifiedRoot: true})
		requireName(t, session, "")
		var preferences []bool
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			preferences = append(preferences, decode[api.QueryRequest](t, request.body).Root.PreferKnown)
			return cluster.serve(request)
		})
		requireName(t, session, "")
		_, err := session.FetchSchema(t.Context())
		if requireSuccess(t, err); !slices.Equal(preferences, []bool{true, false, false}) {
			t.Errorf("a query and the two requests for the schema have PreferKnown %v, expected true, false and false", preferences)
		}
	})
}

type prefixedOwner string

func (owner prefixedOwner) MarshalText() ([]byte, error) { return []byte("user_" + owner), nil }

func TestLiteralOfANamedTypeIgnoresItsMarshaler(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		session, profiles, owner := cluster.openSession(proofjoin.Options{}), proofjoin.From("profiles"), prefixedOwner("ada")
		for index, builder := range []proofjoin.Builder{
			profiles.Where("owner", proofjoin.Equal, owner), profiles.Where("owner", proofjoin.Equal, &owner), profiles.Where("owner", proofjoin.In, []prefixedOwner{owner}),
		} {
			result, err := session.Query(t.Context(), builder.Build())
			if requireSuccess(t, err); !strings.Contains(fmt.Sprint(result.Decode()), "Ada") {
				t.Errorf("query %d yields %v, expected the profile of ada", index, result.Decode())
			}
		}
	})
}

func TestTimeLiteralKeepsTheSecondsOfItsZoneOffset(t *testing.T) {
	instant := time.Date(1970, 6, 1, 12, 0, 0, 0, time.FixedZone("Monrovia", -(44*60+30)))
	buildQuery := func(literal time.Time) proofjoin.Query {
		return proofjoin.From("posts").Where("created_at", proofjoin.Equal, literal).Build()
	}
	if !reflect.DeepEqual(buildQuery(instant), buildQuery(instant.UTC())) {
		t.Errorf("the queries for %v and %v differ, expected one query for one instant", instant, instant.UTC())
	}
}

func TestOffsetOfZeroReplacesThatOfTheTemplate(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for _, owner := range []string{"a", "b", "c"} {
			cluster.apply(proofjoin.Put("likes", proofjoin.Fields{"owner": owner, "post": "p"}))
		}
		session := cluster.openSession(proofjoin.Options{})
		requireOwner := func(query proofjoin.Query, expected string) (nextCursor string) {
			t.Helper()
			result, err := session.Query(t.Context(), query)
			if requireSuccess(t, err); result.Page().At(0).GetString("owner") != expected {
				t.Errorf("the query yields %v, expected the owner %q", result.Decode(), expected)
			}
			return result.NextCursor()
		}
		query, err := proofjoin.ParseQuery([]byte(`{"collection": "likes", "where": [{"field": "post", "op": "eq", "value": "p"}], "offset": 2, "limit": 1}`))
		requireSuccess(t, err)
		requireOwner(query, "c")
		requireOwner(query.WithOffset(0).WithOffset(1), "b")
		cursor := requireOwner(query.WithOffset(0).WithCursor(""), "a")
		requireOwner(query.WithCursor(cursor).WithOffset(0), "b")
	})
}

func TestArrayAndByteLiteralsAreLists(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		session, profiles := cluster.openSession(proofjoin.Options{}), proofjoin.From("profiles")
		result, err := session.Query(t.Context(), profiles.Where("owner", proofjoin.In, [...]prefixedOwner{"ada"}).Build())
		if requireSuccess(t, err); !result.Page().At(0).Exists() {
			t.Errorf("the array yields %v, expected the profile of ada", result.Decode())
		}
		_, err = session.Query(t.Context(), profiles.Where("owner", proofjoin.Equal, []byte("ada")).Build())
		requireClass(t, err, proofjoin.ErrInvalidRequest)
	})
}

func TestBindReplacesAParameterInItsCopyOnly(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"), putProfile("bob", "Bob"))
		first := proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parameter("owner")).Build().Bind("owner", "ada")
		last := first
		for range 300 {
			last = last.Bind("owner", "bob")
		}
		for expected, query := range map[string]proofjoin.Query{"Ada": first, "Bob": last} {
			result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), query)
			if requireSuccess(t, err); result.Page().At(0).GetString("name") != expected {
				t.Errorf("the query yields %v, expected the name %q", result.Decode(), expected)
			}
		}
	})
}

type pointerMarshaledBytes []byte

func (b *pointerMarshaledBytes) MarshalText() ([]byte, error) { return *b, nil }

func TestByteLiteralUsesAMarshalerWithAPointerReceiver(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		query := proofjoin.From("profiles").Where("owner", proofjoin.Equal, pointerMarshaledBytes("ada")).Build()
		result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), query)
		if requireSuccess(t, err); result.Page().At(0).GetString("name") != "Ada" {
			t.Errorf("the query yields %v, expected the profile of ada", result.Decode())
		}
	})
}

func TestBindRefusesBytes(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(putProfile("ada", "Ada"))
		session := cluster.openSession(proofjoin.Options{})
		query := proofjoin.From("profiles").Where("owner", proofjoin.In, proofjoin.Parameter("owners")).Build()
		for _, value := range []any{[]byte("a"), &[]byte{'a'}, []byte{}, pointerMarshaledBytes("ada")} {
			_, err := session.Query(t.Context(), query.Bind("owners", value))
			requireClass(t, err, proofjoin.ErrInvalidRequest)
		}
		type level uint8
		for _, value := range []any{[]level{1}, []byte(nil)} {
			_, err := session.Query(t.Context(), query.Bind("owners", value))
			requireSuccess(t, err)
		}
	})
}

func TestLiteralStandsForTheTargetOfAllItsPointers(t *testing.T) {
	buildQuery := func(literal any) proofjoin.Query {
		return proofjoin.From("profiles").Where("owner", proofjoin.In, literal).Build()
	}
	text, owner := []byte("ada"), prefixedOwner("ada")
	for _, test := range []struct{ target, pointer any }{
		{text, new(&text)}, {text, new(any(text))}, {owner, new(&owner)}, {"\xff", new(new("\xff"))},
		{[]any{owner}, []any{new(&owner)}}, {(*string)(nil), new(*string)}, {nil, new(any)},
	} {
		if !reflect.DeepEqual(buildQuery(test.pointer), buildQuery(test.target)) {
			t.Errorf("the query for a %T differs from that for its target %q", test.pointer, test.target)
		}
	}
}
