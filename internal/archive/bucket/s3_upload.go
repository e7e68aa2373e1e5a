package bucket

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// defaultPartBytes is the size above which an upload goes in parts. S3 takes at most 5 GiB in one request, and 10,000 parts.
	defaultPartBytes = 128 << 20
	// abortTime bounds the attempt to delete the parts of an upload that has failed.
	abortTime = 5 * time.Second
)

func (s *s3) Create(ctx context.Context, name string, body Body, size int64) (err error) {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	// Amazon answers 409 while another conditional write of the name is under way, and the client library does not retry that.
	for range requestAttempts {
		if err = s.put(ctx, name, body, size, options); minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" {
			break
		}
	}
	return s.translate(err)
}

func (s *s3) Replace(ctx context.Context, name string, body Body, size int64) error {
	return s.translate(s.put(ctx, name, body, size, minio.PutObjectOptions{}))
}

// put signs no hash of the body. Every object is read back, because not every service checks that hash.
func (s *s3) put(ctx context.Context, name string, body Body, size int64, options minio.PutObjectOptions) error {
	if size > s.partBytes {
		return s.putInParts(ctx, s.key(name), body, size, options)
	}
	whole := &part{body: body, size: size}
	sum, err := whole.checksum()
	if err == nil {
		options.DisableContentSha256 = true
		_, err = s.client.PutObject(ctx, s.bucket, s.key(name), whole, size, sum, "", options)
	}
	return err
}

// putInParts is S3's multipart upload, whose last request has the condition.
func (s *s3) putInParts(ctx context.Context, key string, body Body, size int64, condition minio.PutObjectOptions) (err error) {
	upload, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTime)
			defer cancel()
			_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, upload) // otherwise the bucket's lifecycle rule deletes the parts
		}
	}()
	var parts []minio.CompletePart
	for start := int64(0); start < size; start += s.partBytes {
		next := &part{body: body, start: start, size: min(s.partBytes, size-start)}
		sum, err := next.checksum()
		if err != nil {
			return err
		}
		options := minio.PutObjectPartOptions{Md5Base64: sum, DisableContentSha256: true}
		stored, err := s.client.PutObjectPart(ctx, s.bucket, key, upload, len(parts)+1, next, next.size, options)
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: stored.ETag})
	}
	_, err = s.client.CompleteMultipartUpload(ctx, s.bucket, key, upload, parts, condition)
	return err
}

// A part is the range of a [Body] that one request sends. The client library rewinds it before each attempt.
type part struct {
	body        Body
	start, size int64
	unsent      io.LimitedReader
	failure     error // of the body itself, which no retry mends
}

// checksum returns the Content-MD5. A bucket with Object Lock demands a checksum, and every service knows this one.
func (p *part) checksum() (string, error) {
	sum := md5.New()
	_, err := io.Copy(sum, io.NewSectionReader(p.body, p.start, p.size))
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

func (p *part) Read(b []byte) (int, error) {
	n, err := p.unsent.Read(b)
	if !errors.Is(err, io.EOF) {
		p.failure = err
	}
	return n, err
}

// Seek can only rewind.
func (p *part) Seek(int64, int) (int64, error) {
	if p.failure != nil {
		return 0, p.failure
	}
	p.unsent = io.LimitedReader{R: p.body, N: p.size}
	_, err := p.body.Seek(p.start, io.SeekStart)
	return 0, err
}
