package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"paddock/api"
	"paddock/client"
)

// plain never sends a request again, and keeps no connection.
var plain = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Pipeline posts a Hrana pipeline of any size to one worker, and returns the answer's body unread. It
// is for clients that are slow, or otherwise unlike a [Driver]'s.
func (t *Tenant) Pipeline(ctx context.Context, workerURL string, body io.Reader, size int, patience time.Duration) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, workerURL+"/db/"+t.Name+"/v2/pipeline", body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = int64(size)
	req.Header.Set("Authorization", "Bearer "+t.token)
	if patience > 0 {
		req.Header.Set(api.HeaderPatience, fmt.Sprint(patience.Milliseconds()))
	}
	resp, err := plain.Do(req)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	var refused api.Error
	if err := json.NewDecoder(resp.Body).Decode(&refused); err != nil || refused.Code.Status() != resp.StatusCode {
		return nil, api.Errorf(WrongAnswer, "status %d came with no refusal of that status", resp.StatusCode)
	}
	return nil, &refused
}
