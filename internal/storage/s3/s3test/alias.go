package s3test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Alias returns an endpoint that stands for another server: what is asked of it beneath prefix comes
// from beneath whichever prefix target then returns. Its listings keep the target's keys.
func Alias(t testing.TB, endpoint, prefix string, target func() string) string {
	server, err := url.Parse(endpoint)
	check(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(server)
			out := r.Out
			out.URL.Path, out.URL.RawPath = strings.Replace(out.URL.Path, prefix, target(), 1), ""
			out.URL.RawQuery = strings.Replace(out.URL.RawQuery, prefix, target(), 1)
			keys := aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
			asS3 := func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }
			if err := v4.NewSigner(asS3).SignHTTP(out.Context(), keys, out, out.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()); err != nil {
				t.Error(err)
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { refuse(w, http.StatusBadGateway, "BadGateway") },
	})
	t.Cleanup(proxy.Close)
	return proxy.URL
}
