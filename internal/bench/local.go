package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// LocalCluster describes a temporary cluster of replica processes on this machine.
type LocalCluster struct {
	ReplicaCount int
	// SchemaFile, unless empty, holds a variant of the social schema.
	SchemaFile string
	// Memory is each replica's memory setting, or 0 for the default.
	Memory config.ByteSize
	// UsesTLS serves clients over HTTPS, with a self-signed certificate.
	UsesTLS bool
	Start   cluster.StartOptions
}

// Generate creates and starts the cluster with options.Dataset, calls [Generate] on it, and removes it.
func (l *LocalCluster) Generate(ctx context.Context, options Options) (*Report, error) {
	if options.ReadReplicaCount > l.ReplicaCount {
		return nil, fmt.Errorf("read replica count is %d, expected at most the cluster's %d", options.ReadReplicaCount, l.ReplicaCount)
	}
	directory, err := os.MkdirTemp("", "proofjoin-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	running, err := l.start(ctx, directory, &options)
	if err != nil {
		return nil, err
	}
	defer running.Kill()
	options.ClusterFile, options.AdminKeyFile = running.ManifestPath(), running.AdminKeyPath()
	report, err := Generate(ctx, options)
	if err != nil {
		return nil, err
	}
	for index, process := range running.Replicas {
		if !process.IsRunning() {
			return nil, fmt.Errorf("replica %d exited during the run; its log ends with:\n%s", index, process.ReadLogTail())
		}
	}
	report.Run.IsOwnCluster = true
	return report, nil
}

// start creates the cluster under directory and starts it. It sets options.TLSConfig if the cluster uses TLS.
func (l *LocalCluster) start(ctx context.Context, directory string, options *Options) (_ *cluster.Cluster, err error) {
	initOptions := cluster.InitOptions{
		Directory: filepath.Join(directory, "cluster"), Replicas: l.ReplicaCount, Settings: config.Settings{Memory: l.Memory},
		SchemaJSON: options.Dataset.GetSchemaJSON(), Genesis: options.Dataset.Genesis, LinkState: true, Progress: options.Progress,
	}
	if l.SchemaFile != "" {
		if initOptions.SchemaJSON, err = configfile.Read(l.SchemaFile); err != nil {
			return nil, fmt.Errorf("read schema: %w", err)
		}
	}
	if l.UsesTLS {
		settings := &initOptions.Settings
		settings.TLSCertificateFile, settings.TLSKeyFile = filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
		if err := writeLoopbackCertificate(settings.TLSCertificateFile, settings.TLSKeyFile); err != nil {
			return nil, fmt.Errorf("create TLS certificate: %w", err)
		}
		if options.TLSConfig, err = configfile.LoadTLSConfig(settings.TLSCertificateFile); err != nil {
			return nil, err
		}
	}
	options.logProgress("loading about %d documents", options.Dataset.EstimateDocumentCount())
	if err := cluster.Init(ctx, initOptions); err != nil {
		return nil, err
	}
	debug.FreeOSMemory() // The load's buffers would otherwise compete with the replicas for memory.
	options.logProgress("starting %d replicas in %s", l.ReplicaCount, initOptions.Directory)
	return cluster.Start(ctx, initOptions.Directory, l.Start)
}
