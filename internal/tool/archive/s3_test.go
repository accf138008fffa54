package archive_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The credentials and the bucket of the server that startS3Server starts.
const (
	s3KeyID    = "test-key"
	s3Secret   = "test-secret"
	bucketName = "backups"
	s3Region   = "us-east-1"
)

// TestMain runs all tests at once, because they mostly wait: for blocks, and for about 15 s for the S3 server's first write.
func TestMain(m *testing.M) {
	const parallelTestCount = "16"
	if err := flag.Set("test.parallel", parallelTestCount); err != nil {
		panic(err)
	}
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": s3KeyID, "AWS_SECRET_ACCESS_KEY": s3Secret, "AWS_SESSION_TOKEN": ""} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// startS3Server starts SeaweedFS on loopback with one bucket, and returns the address of its S3 gateway.
func startS3Server(t *testing.T) (address string) {
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed, the server of SeaweedFS, is not installed")
	}
	clustertest.GetExecutable(t) // It skips in short mode, and waits for the tests that check deadlines.
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, s3KeyID, s3Secret)
	requireNoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-volume.minFreeSpace=1MiB",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(directory, "filer"), "-s3.localSocket=" + filepath.Join(directory, "s3"),
	}
	var listeners []net.Listener
	for _, flagName := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		requireNoError(t, err)
		listeners, address = append(listeners, listener), listener.Addr().String()
		port := listener.Addr().(*net.TCPAddr).Port
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flagName, port))
		if service, isGRPC := strings.CutSuffix(flagName, ".port.grpc"); isGRPC {
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port)) }) // No flag moves it.
		}
	}
	for _, listener := range listeners {
		requireNoError(t, listener.Close())
	}
	var output strings.Builder
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() { // The end of the test has killed it.
			t.Logf("log of the S3 server:\n%s", output.String()[max(output.Len()-4000, 0):])
		}
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3KeyID, s3Secret, ""), Region: s3Region, MaxRetries: 1})
	requireNoError(t, err)
	clustertest.WaitUntil(t, "the S3 server has the bucket", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}); minio.ToErrorResponse(err).Code != minio.BucketAlreadyOwnedByYou {
			return err
		}
		return nil
	})
	return address
}

func TestArchiveInS3(t *testing.T) {
	t.Parallel()
	address := startS3Server(t)
	getLocation := func(bucket, prefix string) string {
		return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=%s", bucket, prefix, address, s3Region)
	}
	for name, check := range map[string]func(*testing.T, *fixture){
		"damage": checkDamagedLayers, "interruptions": checkInterruptions, "concurrency": checkConcurrentSnapshots, "blocks": checkPointInTimeRestore,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, startFixtureAt(t, getLocation(bucketName, "cluster/"+name)))
		})
	}
	t.Run("unlisted prefix", func(t *testing.T) {
		t.Parallel()
		f := startFixtureAt(t, getLocation(bucketName, "cluster//unlisted"))
		_, err := f.addSnapshotTo(f.archive, archive.SnapshotOptions{})
		requireError(t, err, "does not list the new snapshot")
	})
	t.Run("objects", func(t *testing.T) {
		t.Parallel()
		checkObjectStore(t, getLocation(bucketName, ""))
		absent, err := objectstore.Open(getLocation("absent", ""))
		requireNoError(t, err)
		_, err = absent.List(t.Context(), "snapshots/")
		requireError(t, err, "bucket absent at http://"+address)
	})
}

func TestObjectsInADirectory(t *testing.T) {
	t.Parallel()
	checkObjectStore(t, filepath.Join(t.TempDir(), "absent", "archive"))
}

func checkObjectStore(t *testing.T, location string) {
	ctx := t.Context()
	objects, err := objectstore.Open(location)
	requireNoError(t, err)
	if _, err := objects.Get(ctx, "a/name"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error is %v, expected %v", err, fs.ErrNotExist)
	}
	requireNoError(t, objects.Delete(ctx, "a/name"))
	var group errgroup.Group
	var creatorCount, creator atomic.Int64
	for index := range int64(8) {
		group.Go(func() error {
			err := objects.Create(ctx, "a/name", []byte{byte(index)})
			if err == nil {
				creatorCount.Add(1)
				creator.Store(index)
			} else if errors.Is(err, fs.ErrExist) {
				return nil
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
	if content, err := objects.Get(ctx, "a/name"); err != nil || creatorCount.Load() != 1 || int64(content[0]) != creator.Load() {
		t.Fatalf("%d concurrent calls created the object, which has %v and the error %v, expected 1 and [%d]", creatorCount.Load(), content, err, creator.Load())
	}
	requireNoError(t, objects.Put(ctx, "a/name", []byte("new")))
	requireNoError(t, objects.Put(ctx, "ab/name", []byte("other")))
	if sizes, err := objects.List(ctx, "a/"); err != nil || len(sizes) != 1 || sizes["a/name"] != 3 {
		t.Fatalf("the list is %v with the error %v, expected a/name with 3 bytes", sizes, err)
	}
}

// Open sends no request.
func TestInvalidLocationIsRefused(t *testing.T) {
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for location, expectedText := range map[string]string{
		"":                                    "is empty",
		"gs://bucket/prefix":                  "expected a directory or s3://",
		"s3:///prefix" + endpoint:             "expected s3://BUCKET/PREFIX",
		"s3://key:secret@bucket" + endpoint:   "without credentials",
		"s3://bucket" + endpoint + "&regio=x": `the parameter "regio"`,
		"s3://bucket?endpoint=127.0.0.1:1":    "the S3 endpoint is invalid",
		"s3://bucket?endpoint=":               "the S3 endpoint is invalid",
	} {
		_, err := objectstore.Open(location)
		requireError(t, err, expectedText)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	_, err := objectstore.Open("s3://bucket" + endpoint)
	requireError(t, err, "needs the environment variables")
}
