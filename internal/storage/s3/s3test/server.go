// Package s3test runs a real S3 server, SeaweedFS, on loopback, behind a proxy that misbehaves.
package s3test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	bucket    = "paddock"
	accessKey = "test-key"
	secretKey = "test-secret"
)

// Env gives the AWS SDK the server's keys, and keeps it from looking anywhere else.
var Env = []string{
	"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
	"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
}

// Any test that can start a server has Env, and so has every program that it runs. Otherwise one that
// forgot it would use the developer's own keys, or ask the machine's metadata service for some.
func init() {
	for _, setting := range Env {
		name, value, _ := strings.Cut(setting, "=")
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
}

// Location returns the storage URL of a prefix in the server's bucket.
func Location(endpoint, prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", bucket, prefix, endpoint)
}

// Start runs a server with one bucket until the test ends, and returns its endpoint. It needs
// the program weed on PATH. Without it, the test is skipped, or fails if CI is "true".
func Start(t testing.TB) (endpoint string) {
	weed, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs SeaweedFS's program weed on PATH")
	}
	check(t, err)
	dir := t.TempDir()
	keys := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	check(t, os.WriteFile(filepath.Join(dir, "keys.json"), []byte(keys), 0o600))
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	check(t, err)
	defer log.Close()

	cmd := exec.Command(weed, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.electionTimeout=500ms", "-master.heartbeatInterval=100ms", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-filer.localSocket=filer.sock", "-s3", "-s3.localSocket=s3.sock", "-s3.config=keys.json", "-s3.iam=false", "-s3.port.iceberg=0")
	ports := freePorts(t, 8)
	for i, service := range []string{"s3", "filer", "volume", "master"} {
		cmd.Args = append(cmd.Args, "-"+service+".port="+ports[2*i], "-"+service+".port.grpc="+ports[2*i+1])
		t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + ports[2*i+1] + ".sock") }) // no flag moves it
	}
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, []string{"HOME=" + dir}, log, log
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})

	endpoint = "http://127.0.0.1:" + ports[0]
	if err := awaitBucket(t, endpoint); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS didn't start: %v\n%s", err, output)
	}
	return endpoint
}

func awaitBucket(t testing.TB, endpoint string) (err error) {
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{}, HTTPClient: http.DefaultClient,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
	// The server may take a bucket's first write at once, and then hold the next for 15 seconds.
	for written, deadline := 0, time.Now().Add(90*time.Second); written < 5 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if written == 0 {
			_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)}) // the write shows if it failed
		}
		ready := &s3.PutObjectInput{Bucket: aws.String(bucket), Key: aws.String("ready"), Body: strings.NewReader("ready")}
		if _, err = client.PutObject(t.Context(), ready); err == nil {
			written++
		}
	}
	return err
}

// freePorts picks above the ports of local clusters, and below those of outgoing connections, which
// could take one in the seconds before the server listens on it. So could another test's server, so
// each test holds the first port of its own block.
func freePorts(t testing.TB, n int) []string {
	const lowest, count = 32100, 660
	for _, block := range rand.Perm(count / (n + 1)) {
		first := lowest + block*(n+1)
		claim, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(first))
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		var ports []string
		for i := range n {
			port := strconv.Itoa(first + 1 + i)
			if l, err := net.Listen("tcp", "127.0.0.1:"+port); err == nil {
				l.Close()
				ports = append(ports, port)
			}
		}
		if len(ports) == n {
			return ports
		}
	}
	t.Fatalf("fewer than %d ports are free from %d on", n, lowest)
	return nil
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
