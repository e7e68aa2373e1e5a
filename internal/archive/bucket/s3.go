package bucket

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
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
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Secure: secure, Transport: transport, Region: region, MaxRetries: 3})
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

func (s *s3) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.key(name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	return body, s.translate(err)
}

func (s *s3) List(ctx context.Context, dir, after string, limit int) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimSuffix(s.key(path.Join(dir, "x")), "x"), MaxKeys: min(limit, maxPage), Recursive: true}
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
	return s.translate(s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{}))
}

// translate keeps only the code of a service's error, because its message may quote the access key.
func (s *s3) translate(err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return ErrMissing
	case refusal.StatusCode == http.StatusPreconditionFailed:
		return ErrExists
	case refusal.StatusCode != 0:
		return fmt.Errorf("bucket %s at %s answered %d %s", s.bucket, s.client.EndpointURL().Host, refusal.StatusCode, refusal.Code)
	}
	return err
}
