package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// An s3 is a [Bucket] under one prefix of an S3 bucket.
type s3 struct {
	client         *minio.Core
	transport      *s3Transport
	bucket, prefix string
	region         string // empty if the bucket is asked for it
	partBytes      int64
}

// requestAttempts is how often a request is sent, with the client library's backoff of about 2 s in all. If one request
// in twenty fails, so do all six attempts once in 64 million, and a restore of 2 TB makes under 100,000 requests.
const requestAttempts = 6

var (
	errCredentialsInURL = errors.New("the archive's URL must not hold credentials, because the log stores it: " + credentialSources)
	regionName          = regexp.MustCompile(`^[a-zA-Z0-9_-]{0,32}$`)
)

func parseS3(u *url.URL) (func() (Bucket, error), error) {
	if strings.Contains(u.Path+u.RawQuery, "@") { // a secret key with a slash moves the user information there
		return nil, errCredentialsInURL
	}
	if err := s3utils.CheckValidBucketNameStrict(u.Host); err != nil {
		return nil, fmt.Errorf("the archive's URL names no valid bucket (%w): %s", err, urlForms)
	}
	query, err := url.ParseQuery(u.RawQuery)
	for key, values := range query {
		if key != "endpoint" && key != "region" || len(values) > 1 {
			err = errors.ErrUnsupported
		}
	}
	if err != nil || !regionName.MatchString(query.Get("region")) {
		return nil, errors.New("an s3 URL takes only the parameters endpoint and region, as in s3://BUCKET?region=eu-west-1; for credentials, " + credentialSources)
	}
	address := strings.TrimSuffix(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"), "/")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" || address != "http://"+endpoint.Host && address != "https://"+endpoint.Host {
		return nil, errors.New("the archive's endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return func() (Bucket, error) { return openS3(u, endpoint, query.Get("region")) }, nil
}

func openS3(u, endpoint *url.URL, region string) (Bucket, error) {
	keys, err := findCredentials()
	if err != nil {
		return nil, err
	}
	secure := endpoint.Scheme == "https"
	connections, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	connections.MaxIdleConnsPerHost = 128 // more than a rebuild or a restore has requests under way
	transport := &s3Transport{inner: connections}
	transport.host.Store(&endpoint.Host)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Secure: secure, Transport: transport, Region: region, MaxRetries: requestAttempts})
	if err != nil {
		return nil, err
	}
	// The library would replace even a named endpoint of Amazon by its dual-stack twin, which a firewall may not allow.
	client.SetS3EnableDualstack(!u.Query().Has("endpoint") || strings.Contains(endpoint.Host, ".dualstack."))
	return &s3{client: client, transport: transport, bucket: u.Host, prefix: strings.Trim(u.Path, "/"), region: region, partBytes: defaultPartBytes}, nil
}

// host returns the name of the service that has answered.
func (s *s3) host() string { return *s.transport.host.Load() }

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

// Read takes any answer but the range for a claim that only a listing can confirm. A gateway may answer
// in the bucket's place with any status, and the client library calls every 404 a missing key.
func (s *s3) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	for range 2 { // another writer may create the object just before the listing
		body, object, header, err := s.client.GetObject(ctx, s.bucket, s.key(name), options)
		if err == nil && strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)) {
			return body, nil
		}
		if status := minio.ToErrorResponse(err).StatusCode; err == nil {
			body = readCloser{io.LimitReader(body, length), body}
		} else if status == http.StatusNotFound || status == http.StatusRequestedRangeNotSatisfiable {
			body, object.Size = http.NoBody, -1
		} else {
			return nil, s.translate(err)
		}
		listed, err := s.Stamps(ctx, path.Dir(name), []string{path.Base(name)})
		exists := err == nil && listed[0] != Stamp{}
		if exists && offset == 0 && object.Size == listed[0].Size { // a service may send a whole object for a range
			return body, nil
		}
		_ = body.Close()
		if !exists {
			return nil, cmp.Or(err, ErrMissing)
		} else if offset >= listed[0].Size {
			return http.NoBody, nil
		}
	}
	return nil, fmt.Errorf("bucket %s at %s lists the object, but does not return it: a gateway may be answering in its place", s.bucket, s.host())
}

// prefixOf returns what the keys of a directory's objects begin with.
func (s *s3) prefixOf(dir string) string { return strings.TrimSuffix(s.key(path.Join(dir, "x")), "x") }

// fewNames is how many names are cheaper to list one by one, than with a page of others after each.
const fewNames = 64

func (s *s3) Stamps(ctx context.Context, dir string, names []string) (stamps []Stamp, _ error) {
	prefix := s.prefixOf(dir)
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: prefix + names[0][:len(names[0])-1], MaxKeys: maxPage, Recursive: true}
	if len(names) <= fewNames {
		names, options.Prefix, options.StartAfter = names[:1], prefix+names[0], ""
	}
	listed := 0
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.translate(object.Err)
		}
		for len(stamps) < len(names) && prefix+names[len(stamps)] < object.Key {
			stamps = append(stamps, Stamp{})
		}
		if len(stamps) < len(names) && prefix+names[len(stamps)] == object.Key {
			stamps = append(stamps, Stamp{object.Size, fmt.Sprintf("%s %d %s", object.ETag, object.LastModified.UnixMilli(), object.StorageClass)})
		}
		noteProgress(ctx)
		listed++
		if len(stamps) == len(names) || listed >= maxPage && len(stamps) > 0 {
			return stamps, nil
		}
	}
	return append(stamps, make([]Stamp, len(names)-len(stamps))...), ctx.Err() // a cancelled listing just ends
}

func (s *s3) List(ctx context.Context, dir, after string, limit int) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: s.prefixOf(dir), MaxKeys: min(limit, maxPage), Recursive: true}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.translate(object.Err)
		}
		if object.Key == options.Prefix {
			continue // the marker of a folder, which consoles make; its empty name sorts after no other
		}
		names = append(names, strings.TrimPrefix(object.Key, options.Prefix))
		noteProgress(ctx)
		if len(names) == limit {
			break
		}
	}
	return names, ctx.Err() // a cancelled listing just ends
}

func (s *s3) Delete(ctx context.Context, name string) error {
	err := s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		if listed, err := s.Stamps(ctx, path.Dir(name), []string{path.Base(name)}); err != nil || listed[0] == (Stamp{}) {
			return err
		}
	}
	return s.translate(err)
}

// translate keeps only the code of a service's error, because its message may quote the access key.
func (s *s3) translate(err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.StatusCode == http.StatusNotFound && refusal.XMLName.Local == "": // the client library has made the code up
		return fmt.Errorf("%s answered 404 for bucket %s, and not as S3 does: a gateway may be answering in its place", s.host(), s.bucket)
	case refusal.StatusCode == http.StatusPreconditionFailed:
		return ErrExists
	case s.region != "" && refusal.Region != "" && refusal.Region != s.region && regionName.MatchString(refusal.Region):
		return fmt.Errorf("bucket %s at %s answered %d %s, and is in another region: put region=%s in the URL", s.bucket, s.host(), refusal.StatusCode, refusal.Code, refusal.Region)
	case refusal.StatusCode != 0:
		return fmt.Errorf("bucket %s at %s answered %d %s", s.bucket, s.host(), refusal.StatusCode, refusal.Code)
	}
	return err
}
