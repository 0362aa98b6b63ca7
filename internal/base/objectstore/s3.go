package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// maxSinglePutSize is S3's limit. A single request needs no buffer, and leaves no parts after a crash.
	maxSinglePutSize = 5 << 30
	// stallTimeout ends a request whose connection transfers nothing in either direction.
	stallTimeout = 30 * time.Second
)

// errInvalidURL omits the URL, which may contain a secret.
var errInvalidURL = errors.New("expected s3://BUCKET/PREFIX[?endpoint=http[s]://HOST:PORT&region=REGION&credentials=role], without keys or passwords")

type s3Store struct {
	client minio.Core
	// prefix is empty or ends with a slash.
	bucket, prefix string
}

func openS3(location string) (*s3Store, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil || parsed.Host == "" || parsed.Fragment != "" {
		return nil, errInvalidURL
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	for name, values := range query {
		if len(values) > 1 || name != "endpoint" && name != "region" && (name != "credentials" || values[0] != "role") {
			return nil, errInvalidURL
		}
	}
	endpoint, endpointErr := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpointErr != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		strings.TrimSuffix(endpoint.String(), "/") != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errInvalidURL
	}
	options := &minio.Options{
		Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		MaxRetries: 1, // The library cannot repeat a streamed request, so Retry repeats all.
	}
	if options.Creds, err = loadCredentials(query.Has("credentials")); err != nil {
		return nil, err
	}
	if options.Transport, err = newTransport(options.Secure); err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, options)
	return &s3Store{minio.Core{Client: client}, parsed.Host, formatPrefix(parsed.Path)}, err
}

func formatPrefix(directory string) string {
	return strings.TrimLeft(strings.TrimRight(directory, "/")+"/", "/")
}

// loadCredentials contacts the machine's metadata service only if usesRole.
func loadCredentials(usesRole bool) (*credentials.Credentials, error) {
	if usesRole {
		return credentials.NewIAM(""), nil
	}
	chain := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if value, err := chain.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, errors.New("no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE, or add ?credentials=role to the URL")
	}
	return chain, nil
}

func newTransport(isSecure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.IdleConnTimeout = stallTimeout / 2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return deadlineConnection{connection}, nil
	}
	return transport, nil
}

// deadlineConnection enforces stallTimeout. If a deadline cannot be set, the transfer fails too.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Read(buffer)
}

func (c deadlineConnection) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(buffer)
}

// convertError does not wrap a network error, so that no caller takes a closed connection for the end of an object.
func (s *s3Store) convertError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusForbidden:
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	case response.StatusCode/100 != 4, response.StatusCode == http.StatusTooManyRequests, response.Code == "RequestTimeout":
		err = fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, s.bucket, s.prefix, name, err)
}

// errorRecorder distinguishes a failure of a request's content from one of the store.
type errorRecorder struct {
	io.Reader
	err atomic.Pointer[error]
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF {
		r.err.Store(new(err))
	}
	return length, err
}

func (s *s3Store) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	recorder := &errorRecorder{Reader: content}
	// Without TLS, the library would send an empty signed content without Content-Length, which a server may require.
	options := minio.PutObjectOptions{DisableMultipart: size <= maxSinglePutSize, DisableContentSha256: size == 0}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, recorder, size, options)
	if contentErr := recorder.err.Load(); contentErr != nil {
		return *contentErr
	}
	return s.convertError("write", name, err)
}

func (s *s3Store) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	reader := &s3Reader{ctx: ctx, store: s, name: name}
	return reader, Retry(ctx, reader.requestRemainder)
}

// s3Reader continues at its offset after a lost connection.
type s3Reader struct {
	ctx          context.Context
	store        *s3Store
	name, etag   string
	offset, size int64
	// body is nil after a failure.
	body io.ReadCloser
}

func (r *s3Reader) requestRemainder() error {
	var options minio.GetObjectOptions
	if r.offset > 0 {
		if err := errors.Join(options.SetRange(r.offset, 0), options.SetMatchETag(r.etag)); err != nil {
			return err
		}
	}
	body, info, _, err := r.store.client.GetObject(r.ctx, r.store.bucket, r.store.prefix+r.name, options)
	if err == nil {
		r.body, r.etag, r.size = body, info.ETag, r.offset+info.Size
	}
	return r.store.convertError("read", r.name, err)
}

func (r *s3Reader) Read(buffer []byte) (length int, err error) {
	if r.offset == r.size {
		return 0, io.EOF
	}
	err = Retry(r.ctx, func() (err error) {
		if r.body == nil {
			if err := r.requestRemainder(); err != nil {
				return err
			}
		}
		if length, err = r.body.Read(buffer); err != nil {
			_ = r.Close() // It was only read.
		}
		if r.offset += int64(length); length > 0 {
			return nil
		}
		return r.store.convertError("read", r.name, err)
	})
	return length, err
}

func (r *s3Reader) Close() (err error) {
	if r.body != nil {
		err, r.body = r.body.Close(), nil
	}
	return err
}

func (s *s3Store) List(ctx context.Context, directory string) (names []string, err error) {
	err = Retry(ctx, func() error {
		names = nil
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + formatPrefix(directory), Recursive: true}) {
			if object.Err != nil {
				return s.convertError("list", directory, object.Err)
			}
			if !strings.HasSuffix(object.Key, "/") { // Consoles create such keys for directories.
				names = append(names, strings.TrimPrefix(object.Key, s.prefix))
			}
		}
		return ctx.Err()
	})
	slices.Sort(names)
	return names, err
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	return Retry(ctx, func() error {
		return s.convertError("delete", name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
	})
}
