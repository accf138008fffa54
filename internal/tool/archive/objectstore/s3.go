package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	// s3Timeout ends the transfer of an object that has stalled, retries included.
	s3Timeout = 10 * time.Minute
)

// bucket is a Store under a prefix of an S3 bucket. It needs a server with consistent listings and conditional writes.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty or ends with a slash.
	prefix string
}

// openBucket takes s3://BUCKET/PREFIX with the optional parameters endpoint and region. Its credentials come only from the environment.
func openBucket(location string) (Store, error) {
	parsed, err := url.Parse(location)
	// The text may have a secret, so no error repeats it.
	if err != nil || parsed.Host == "" || parsed.User != nil || parsed.Fragment != "" {
		return nil, errors.New("the archive's location is invalid, expected s3://BUCKET/PREFIX without credentials")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the parameters of the archive's location: %w", err)
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the archive's location has the parameter %q, expected only endpoint and region", name)
		}
	}
	// An empty parameter, as from an unset shell variable, must not select the default.
	if !query.Has("endpoint") {
		query.Set("endpoint", cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultS3Endpoint))
	}
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the S3 endpoint is invalid, expected https://HOST:PORT or http://HOST:PORT")
	}
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, errors.New("an archive in S3 needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	b := &bucket{name: parsed.Host, prefix: strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: isSecure, Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")),
		Transport: bufferingTransport{transport, transport.ResponseHeaderTimeout},
	})
	return b, err
}

// convertError adds the errors that Store documents.
func (b *bucket) convertError(err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed, "ConditionalRequestConflict":
		err = fs.ErrExist
	}
	return fmt.Errorf("bucket %s at %s: %w", b.name, b.client.EndpointURL(), err)
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (b *bucket) Create(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, content, options)
}

func (b *bucket) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	// An interrupted multipart upload would leave parts that no listing shows.
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	return b.convertError(err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.convertError(err)
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return content, b.convertError(err)
}

func (b *bucket) List(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, b.convertError(object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
	}
	return sizes, ctx.Err() // The iterator ends without an error after a cancellation.
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.convertError(b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
