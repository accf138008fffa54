// Package demo runs a temporary local cluster with generated data, and shows a verified feed and
// the refusal of tampered ones.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
)

const (
	replicaCount = 4
	// datasetScale gives 1,000 users and 10,000 posts, which load in about a second.
	datasetScale = 0.01
	startTimeout = time.Minute
)

// Demo is a running cluster, and a lying proxy in front of its first replica.
type Demo struct {
	Cluster  *cluster.Cluster
	Manifest *manifest.Manifest
	Dataset  *workload.Dataset
	// Proxy is honest until it is given an attack. It listens on loopback, at ProxyURL.
	Proxy    *tamper.Proxy
	ProxyURL string

	directory   string
	proxyServer *http.Server
}

// Start creates the cluster in a temporary directory and reports its steps to output. The replicas
// are processes of the running executable. After an error, nothing is left behind.
func Start(ctx context.Context, output io.Writer) (*Demo, error) {
	demo := &Demo{}
	err := demo.startCluster(ctx, output)
	if err == nil {
		err = demo.startProxy()
	}
	if err != nil {
		return nil, errors.Join(err, demo.Close())
	}
	return demo, nil
}

func (d *Demo) startCluster(ctx context.Context, output io.Writer) (err error) {
	if d.Dataset, err = workload.NewDataset(workload.Default(), datasetScale); err != nil {
		return err
	}
	if d.directory, err = os.MkdirTemp("", "proofjoin-demo-"); err != nil {
		return err
	}
	fmt.Fprintf(output, "Generating %s users, %s posts and their likes in %s\n",
		humanize.Comma(int64(d.Dataset.UserCount)), humanize.Comma(int64(d.Dataset.PostCount)), d.directory)
	if err := cluster.Init(ctx, cluster.InitOptions{Directory: d.directory, Replicas: replicaCount, Genesis: d.Dataset.Genesis}); err != nil {
		return err
	}
	if d.Manifest, err = manifest.Load(cluster.ManifestPath(d.directory)); err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting %d replica processes; a root needs the signatures of %d\n", replicaCount, d.Manifest.Quorum)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if d.Cluster, err = cluster.Start(ctx, d.directory, cluster.StartOptions{}); err != nil {
		return err
	}
	for index, replica := range d.Cluster.Replicas {
		fmt.Fprintf(output, "  replica %d  pid %d  %s\n", index, replica.PID(), d.Manifest.Endpoints[index])
	}
	return nil
}

func (d *Demo) startProxy() (err error) {
	if d.Proxy, err = tamper.NewProxy(d.Manifest.Endpoints[0]); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	d.ProxyURL = "http://" + listener.Addr().String()
	d.proxyServer = &http.Server{Handler: d.Proxy, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = d.proxyServer.Serve(listener) }() // Serve ends only at Close.
	return nil
}

// Close ends the replicas and removes their directory.
func (d *Demo) Close() error {
	var err error
	if d.proxyServer != nil {
		err = d.proxyServer.Close()
	}
	if d.Cluster != nil {
		d.Cluster.Kill()
	}
	return errors.Join(err, os.RemoveAll(d.directory))
}
