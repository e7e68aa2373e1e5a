package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// An s3 is a [Bucket] under one prefix of an S3 bucket.
type s3 struct {
	client         *minio.Core
	bucket, prefix string
}

const credentialSources = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE, in the environment of each process that uses the archive"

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
	// Neither source asks a cloud's metadata service.
	keys := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if found, err := keys.GetWithContext(nil); err != nil || found.SignerType.IsAnonymous() {
		return nil, errors.New("there are no credentials for the archive: " + credentialSources)
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 64 // more than a rebuild has requests under way
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Secure: secure, Transport: listingCheck{transport}, Region: region, MaxRetries: 3})
	if err != nil {
		return nil, err
	}
	return &s3{client: client, bucket: u.Host, prefix: strings.Trim(u.Path, "/")}, nil
}

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

func (s *s3) Create(ctx context.Context, name string, body Body, size int64) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return s.put(ctx, name, body, size, options)
}

func (s *s3) Replace(ctx context.Context, name string, body Body, size int64) error {
	return s.put(ctx, name, body, size, minio.PutObjectOptions{})
}

func (s *s3) put(ctx context.Context, name string, body Body, size int64, options minio.PutObjectOptions) error {
	options.DisableContentSha256 = true // every object is read back, because not every service checks this hash
	// A bucket with Object Lock demands a checksum, and Content-MD5 is the one that every service knows.
	sum := md5.New()
	if _, err := io.Copy(sum, io.NewSectionReader(body, 0, size)); err != nil {
		return err
	}
	_, err := s.client.PutObject(ctx, s.bucket, s.key(name), body, size, base64.StdEncoding.EncodeToString(sum.Sum(nil)), "", options)
	return s.translate(err)
}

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
	return nil, fmt.Errorf("bucket %s at %s lists the object, but does not return it: a gateway may be answering in its place", s.bucket, s.client.EndpointURL().Host)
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
		return fmt.Errorf("%s answered 404 for bucket %s, and not as S3 does: a gateway may be answering in its place", s.client.EndpointURL().Host, s.bucket)
	case refusal.StatusCode == http.StatusPreconditionFailed:
		return ErrExists
	case refusal.StatusCode != 0:
		return fmt.Errorf("bucket %s at %s answered %d %s", s.bucket, s.client.EndpointURL().Host, refusal.StatusCode, refusal.Code)
	}
	return err
}

// A listingCheck is an [http.RoundTripper] that fails a listing whose body is none.
// The client library takes any XML for an empty listing, even a gateway's page in XHTML.
type listingCheck struct{ http.RoundTripper }

func (c listingCheck) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	var root struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if xml.Unmarshal(body, &root) != nil {
		return nil, errors.New("the answer is no listing of S3: a gateway may be answering in the bucket's place")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
