// Package seaweed starts a real S3 service for a test: SeaweedFS, on loopback addresses only.
package seaweed

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
)

// The only credentials that the service accepts.
const (
	AccessKey = "TESTACCESSKEY"
	SecretKey = "test-secret-key"
)

// A Service is a running SeaweedFS, which ends with the test.
type Service struct {
	*os.Process
	URL string // of an empty archive
}

// UseCredentials gives this process, and those that it starts, the static credentials and no other source of any.
func UseCredentials(t testing.TB) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_SESSION_TOKEN": "", "AWS_ACCESS_KEY": "", "AWS_SECRET_KEY": "",
		"AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_CONFIG_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// Start runs the program that LEDGERLOG_TEST_WEED names, and skips the test if that is not set. `.ci/run s3` sets it.
func Start(t testing.TB) Service {
	program := os.Getenv("LEDGERLOG_TEST_WEED")
	if program == "" {
		t.Skip("this needs SeaweedFS: run `.ci/run s3`, or set LEDGERLOG_TEST_WEED to the path of weed")
	}
	UseCredentials(t)
	must := func(err error) {
		if err != nil {
			t.Fatalf("[setup failed] %v", err)
		}
	}
	dir := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, AccessKey, SecretKey)
	must(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	server := exec.Command(program, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	ports := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses, err := loopback.Reserve(0, len(ports))
	must(err)
	for i, flag := range ports {
		_, port, _ := net.SplitHostPort(addresses[i])
		server.Args = append(server.Args, "-"+flag+"="+port)
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	must(err)
	defer log.Close()
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	must(server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the log of SeaweedFS ends:\n%s", text[max(len(text)-8000, 0):])
		}
	})
	must(makeBucket(t, addresses[0]))
	return Service{server.Process, "s3://books/ledger?region=us-east-1&endpoint=http://" + addresses[0]}
}

// makeBucket returns once the service stores objects. A new service may store one, and then none for 15 s.
func makeBucket(t testing.TB, address string) error {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	for began, stored := time.Now(), 0; stored < 5 && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(t.Context(), "books", minio.MakeBucketOptions{}) // the next request shows whether this one has worked
		if _, err = client.PutObject(t.Context(), "books", "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			stored++
		}
	}
	return err
}
