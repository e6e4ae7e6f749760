package s3

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// fruitlessPause spaces the searches for new keys while they find only the old ones.
const fruitlessPause = time.Second

// errKeysLate means that a source which has given keys before has none just now.
var errKeysLate = errors.New("the keys for S3 can't be renewed")

// A keyring signs with the keys that the AWS SDK finds, and has it look again when the server refuses them.
// By itself the SDK never rereads a file, and uses temporary keys until this machine's clock says that they have ended.
type keyring struct {
	configure func(context.Context) (aws.Config, error)
	source    atomic.Pointer[aws.CredentialsProvider]
	worked    atomic.Bool // it has given keys

	mu        sync.Mutex // one search at a time
	fruitless time.Time
}

func newKeyring(first aws.Config, configure func(context.Context) (aws.Config, error)) *keyring {
	k := &keyring{configure: configure}
	k.source.Store(&first.Credentials)
	return k
}

// Under signerKey, a request's context has the place for the keys that sign it.
type signerKey struct{}

// Retrieve implements [aws.CredentialsProvider].
func (k *keyring) Retrieve(ctx context.Context) (aws.Credentials, error) {
	keys, err := (*k.source.Load()).Retrieve(ctx)
	if err != nil {
		if k.worked.Load() {
			err = fmt.Errorf("%w: %w", errKeysLate, err)
		}
		return keys, err
	}
	k.worked.Store(true)
	if signer, ok := ctx.Value(signerKey{}).(*aws.Credentials); ok {
		*signer = keys
	}
	return keys, nil
}

// renew says whether there are other keys now than the refused ones.
func (k *keyring) renew(ctx context.Context, refused aws.Credentials) bool {
	hasOthers := func(source aws.CredentialsProvider) bool {
		keys, err := source.Retrieve(ctx)
		return err == nil && !sameKeys(keys, refused)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if hasOthers(*k.source.Load()) {
		return true
	}
	if time.Since(k.fruitless) < fruitlessPause {
		return false
	}
	cfg, err := k.configure(ctx)
	if err == nil && hasOthers(cfg.Credentials) {
		k.source.Store(&cfg.Credentials)
		return true
	}
	if ctx.Err() == nil {
		k.fruitless = time.Now()
	}
	return false
}

func sameKeys(a, b aws.Credentials) bool {
	return a.AccessKeyID == b.AccessKeyID && a.SecretAccessKey == b.SecretAccessKey && a.SessionToken == b.SessionToken
}

// keysRefused says whether the server knows no such keys, or no longer.
func keysRefused(err error) bool {
	switch code(err) {
	case "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch":
		return true
	}
	return false
}
