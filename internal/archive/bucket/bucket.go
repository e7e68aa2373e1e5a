// Package bucket is the interface between the archive and an object store, as package vfs is between
// storage and a disk. It has two implementations: a directory, and any service that speaks S3.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
)

// A Bucket is a store of named objects. An object appears whole or not at all, and is durable once it has appeared.
// Names are slash-separated. A Bucket is safe for concurrent use.
type Bucket interface {
	// Create stores size bytes under a new name. If the name is taken, it changes nothing and returns [ErrExists].
	// It may also return that error if a repeated request has met its own first attempt.
	Create(ctx context.Context, name string, body Body, size int64) error
	// Replace is Create that overwrites. It is for a damaged object, and for the records of the scrubber.
	Replace(ctx context.Context, name string, body Body, size int64) error
	// Read returns up to length bytes from an offset, and fewer if the object ends first. The length must be positive.
	// It returns [ErrMissing] if there is no such object.
	Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// List returns the first base names in a directory that sort after a given one, up to a limit.
	// The empty directory is the root, where a subdirectory shows either by its name or by the paths of its objects.
	List(ctx context.Context, dir, after string, limit int) ([]string, error)
	// Stamps is given some sorted base names in a directory, and reads no object. It returns
	// the stamps of the first names, as many as one request covers, and at least one.
	Stamps(ctx context.Context, dir string, names []string) ([]Stamp, error)
	// Delete removes an object, if it exists. Replicas never call it.
	Delete(ctx context.Context, name string) error
}

// A Stamp is what a listing shows of an object. Every write to the object changes its stamp, but decay of the stored bytes may not.
// An object that is missing has the zero Stamp.
type Stamp struct {
	Size    int64  // in bytes
	Version string // such as an entity tag and a time; never empty
}

// A Body is the contents of an upload. Read gives the bytes that are sent, and may be paced. Seek lets a failed request be sent again.
// ReadAt gives the same bytes, for a checksum that must be sent before them.
type Body interface {
	io.ReadSeeker
	io.ReaderAt
}

type readCloser struct {
	io.Reader
	io.Closer
}

var (
	// ErrMissing is the bucket's own answer that it has no such object. An outage gives other errors,
	// and so does whatever stands in the bucket's place: a gateway, or the directory beneath a mount.
	ErrMissing = errors.New("the object is missing")
	// ErrExists reports a name that is taken.
	ErrExists = errors.New("the object exists")
)

// MaxURLBytes bounds a bucket's URL, which every checkpoint repeats.
const MaxURLBytes = 1024

// Every archive has at least one of these two names in its bucket's root.
const (
	// ReadmeName is the object that is written when a bucket is chosen as an archive.
	ReadmeName = "README"
	// LogsDir is the directory that lists the archived logs.
	LogsDir = "logs"
)

// maxPage is how many names a listing fetches at once.
const maxPage = 1000

const urlForms = "use file:///DIRECTORY, or s3://BUCKET/PREFIX with the optional parameters endpoint and region"

// Open returns the bucket at a URL. It sends no request. Every request to the bucket ends with its context, or once it has stalled.
func Open(address string) (Bucket, error) {
	open, err := parse(address)
	if err != nil {
		return nil, err
	}
	b, err := open()
	if err != nil {
		return nil, err
	}
	return watched{b}, nil
}

// CheckURL reports what is wrong with a bucket's URL. It accepts no URL with room for a credential,
// and its errors never quote the URL, which may hold one.
func CheckURL(address string) error {
	_, err := parse(address)
	return err
}

func parse(address string) (open func() (Bucket, error), err error) {
	u, err := url.Parse(address)
	switch {
	case len(address) > MaxURLBytes:
		return nil, fmt.Errorf("the archive's URL is longer than %d bytes", MaxURLBytes)
	case errors.As(err, new(url.EscapeError)):
		return nil, errors.New("the archive's URL is malformed: write a percent sign as %25")
	case err != nil || u.Opaque != "" || u.Fragment != "":
		return nil, errors.New("the archive's URL is malformed: " + urlForms)
	case u.User != nil:
		return nil, errCredentialsInURL
	case u.Scheme == "file":
		return parseDirectory(u)
	case u.Scheme == "s3":
		return parseS3(u)
	}
	return nil, errors.New("the archive's URL has no known scheme: " + urlForms)
}
