package server

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startReplica runs a one-replica cluster with generated data in this process.
func startReplica(t testing.TB, settings config.Settings) (address string, dataSchema *schema.Schema) {
	return startReplicaWith(t, settings, Run)
}

func startReplicaWith(t testing.TB, settings config.Settings, run func(context.Context, Options) error) (address string, dataSchema *schema.Schema) {
	dataset, err := workload.NewDataset(workload.Default(), 0.01)
	requireNoError(t, err)
	directory := t.TempDir()
	settings.Memory = 512 << 20
	requireNoError(t, cluster.Init(t.Context(), cluster.InitOptions{
		Directory: directory, Replicas: 1, Settings: settings,
		Genesis: func(s *schema.Schema, key ed25519.PrivateKey) ([]bulkload.Shard, error) {
			dataSchema = s
			return dataset.Genesis(s, key)
		},
	}))
	manifestPath := cluster.ManifestPath(directory)
	directory = cluster.ReplicaDirectory(directory, 0)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := run(t.Context(), Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Error(err)
		}
	})
	replicaConfig, err := config.Load(directory)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if status, _ := cluster.FetchStatus(ctx, http.DefaultClient, "http://"+replicaConfig.AdminListen); status.State == api.Serving && !status.IsPreloading {
			waitForCurrentRules(t, manifestPath, settings)
			return replicaConfig.ClientListen, dataSchema
		}
		requireNoError(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

// waitForCurrentRules returns once the root stays the same. The first block with a payload changes it, and a
// new client's first read waits for such a block.
func waitForCurrentRules(t testing.TB, manifestPath string, settings config.Settings) {
	options := proofjoin.Options{Timeout: time.Minute}
	if settings.TLSCertificateFile != "" {
		var err error
		options.TLSConfig, err = configfile.LoadTLSConfig(settings.TLSCertificateFile)
		requireNoError(t, err)
		options.TLSConfig.ServerName = "test"
	}
	client, err := proofjoin.Open(manifestPath, options)
	requireNoError(t, err)
	defer client.Close()
	_, err = client.NewSession().FetchSchema(t.Context())
	requireNoError(t, err)
}

// newTLSSettings returns settings with a new self-signed certificate, and the configuration of a client that trusts it.
func newTLSSettings(t testing.TB) (config.Settings, *tls.Config) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"test"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	path, roots := filepath.Join(t.TempDir(), "tls.pem"), x509.NewCertPool()
	requireNoError(t, os.WriteFile(path, content, 0o600))
	roots.AppendCertsFromPEM(content)
	return config.Settings{TLSCertificateFile: path, TLSKeyFile: path}, &tls.Config{RootCAs: roots, ServerName: "test"}
}

func newFeedRequest(t testing.TB, dataSchema *schema.Schema) *api.QueryRequest {
	request := &api.QueryRequest{SchemaHash: dataSchema.Hash, Template: socialschema.GetFeedTemplate(socialschema.TopicTimeline, false)}
	var err error
	request.Arguments, err = query.Arguments{Parameters: []query.Parameter{{Name: "subject", Value: workload.TopicID(0)}, {Name: "viewer", Value: workload.UserID(0)}}}.Append(nil)
	requireNoError(t, err)
	return request
}

// encodeQuery returns an HTTP request. headers holds complete lines.
func encodeQuery(request *api.QueryRequest, headers string) string {
	body := request.Append(nil)
	return fmt.Sprintf("POST %s?route=1 HTTP/1.1\r\nHost: test\r\n%sContent-Length: %d\r\n\r\n%s", api.QueryPath, headers, len(body), body)
}
