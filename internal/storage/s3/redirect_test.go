package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
)

func TestARedirectShowsNoOtherHostTheSessionsToken(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	shown := make(chan string, 1)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shown <- r.Header.Get("X-Amz-Security-Token")
		w.WriteHeader(http.StatusForbidden)
	}))
	defer other.Close()
	server := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer server.Close()
	s, err := connect(t.Context(), "s3://books?endpoint="+server.URL, config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider("key", "secret", "token")))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.ReadFile(t.Context(), "acme", "1-1", 0, make([]byte, 1)); len(shown) == 0 || <-shown != "" {
		t.Errorf("the other host wasn't asked, or got the token (%v)", err)
	}
}

func TestNoRedirectLeavesTLS(t *testing.T) {
	first := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "https://127.0.0.1/a", nil)
	for to, follows := range map[string]bool{"https://127.0.0.1/b": true, "http://127.0.0.1/b": false} {
		next := httptest.NewRequestWithContext(t.Context(), http.MethodPut, to, nil)
		next.Response = &http.Response{StatusCode: http.StatusTemporaryRedirect}
		if err := keepMethod(next, []*http.Request{first}); (err == nil) != follows {
			t.Errorf("a redirect to %s gave %v", to, err)
		}
	}
}
