package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const credentialSources = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE, in the environment of each process that uses the archive"

// findCredentials uses the first source that is named, and fails if that source is unusable. No source asks a cloud's metadata service.
func findCredentials() (*credentials.Credentials, error) {
	switch keys, _ := new(credentials.EnvAWS).RetrieveWithCredContext(nil); { // which never fails
	case keys.AccessKeyID != "" && keys.SecretAccessKey != "":
		return credentials.NewEnvAWS(), nil
	case (keys.AccessKeyID != "" || keys.SecretAccessKey != "") && os.Getenv("AWS_SHARED_CREDENTIALS_FILE") == "":
		return nil, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set: the archive needs both")
	}
	file := credentials.New(&credentialsFile{credentials.FileAWSCredentials{Filename: os.Getenv("AWS_SHARED_CREDENTIALS_FILE")}})
	_, err := file.GetWithContext(nil)
	return file, err
}

// A credentialsFile is the named file, or else the files of Amazon's command line. Its errors never quote a file, as the library's may.
type credentialsFile struct{ credentials.FileAWSCredentials }

func (f *credentialsFile) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	keys, err := f.FileAWSCredentials.RetrieveWithCredContext(c)
	unreadable, isUnreadable := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil && keys.AccessKeyID != "" && keys.SecretAccessKey != "":
		return keys, nil
	case isUnreadable && (f.Filename != "" || !errors.Is(err, fs.ErrNotExist)):
		err = fmt.Errorf("cannot read the archive's credentials: %w", unreadable)
	case f.Filename != "":
		err = fmt.Errorf("%s, which AWS_SHARED_CREDENTIALS_FILE names, is malformed, or has no profile [%s] with aws_access_key_id and aws_secret_access_key: "+
			"correct the file, or name its profile in AWS_PROFILE", f.Filename, cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
	default:
		err = errors.New("there are no credentials for the archive: " + credentialSources)
	}
	return credentials.Value{}, err
}
