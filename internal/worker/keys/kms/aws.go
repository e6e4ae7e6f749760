package kms

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/arn"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	awskms "github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/smithy-go"
)

type aws struct{ client *awskms.Client }

// regionOf returns that of an ARN, or "".
func regionOf(key string) string {
	parsed, _ := arn.Parse(key)
	return parsed.Region
}

// openAWS uses the credentials that the SDK finds, as S3 does.
func openAWS(ctx context.Context, options url.Values) (service, error) {
	connections := awshttp.NewBuildableClient().WithTransportOptions(configure)
	cfg, err := config.LoadDefaultConfig(ctx, config.WithRegion(options.Get("region")), config.WithHTTPClient(connections))
	if err != nil {
		return nil, err
	}
	if cfg.Region == "" {
		return nil, errors.New("add ?region=NAME to the URL, or name the key by its ARN")
	}
	return aws{awskms.NewFromConfig(cfg, func(o *awskms.Options) {
		if o.RetryMaxAttempts = 1; options.Has("endpoint") { // callers keep to a rate
			o.BaseEndpoint = new(options.Get("endpoint"))
		}
	})}, nil
}

func (a aws) wrap(ctx context.Context, key string, secret []byte) ([]byte, error) {
	out, err := a.client.Encrypt(ctx, &awskms.EncryptInput{KeyId: &key, Plaintext: secret})
	if err != nil {
		return nil, awsError(err)
	}
	return out.CiphertextBlob, nil
}

// unwrap leaves it to the wrapped key to name its master key, so an alias may have been pointed at another since.
func (a aws) unwrap(ctx context.Context, _ string, wrapped []byte) ([]byte, Version, error) {
	out, err := a.client.Decrypt(ctx, &awskms.DecryptInput{CiphertextBlob: wrapped})
	if err != nil {
		return nil, "", awsError(err)
	}
	if out.KeyId == nil {
		return nil, "", errors.New("the answer from AWS KMS doesn't name its key")
	}
	return out.Plaintext, awsVersion(*out.KeyId), nil
}

// awsVersion takes a key's id or its ARN.
func awsVersion(key string) Version { return Version("key " + key[strings.LastIndex(key, "/")+1:]) }

var (
	// deniedState matches the messages of KMSInvalidStateException that are about the key. For a key in a custom key store,
	// every failure of that store has the same code.
	deniedState = regexp.MustCompile(`(?i)pending ?(replica ?)?deletion|pending ?import|\b(is|was|been) disabled|not enabled|denied access|(cannot|can't|could not) find the external key([.,]|$)`)
	// arns name the account, which clients needn't see.
	arns = regexp.MustCompile(`arn:\S+`)
)

// awsError passes over the errors of other services, such as the one that gives the credentials.
func awsError(err error) error {
	refusal, refused := errors.AsType[smithy.APIError](err)
	for cause := err; refused && cause != nil; cause = errors.Unwrap(cause) {
		if call, ok := cause.(*smithy.OperationError); ok && call.ServiceID != awskms.ServiceID { //nolint:errorlint // every link is looked at
			return err
		}
	}
	if !refused {
		return err
	}
	switch refusal.ErrorCode() {
	case "KMSInvalidStateException":
		err = fmt.Errorf("%s from AWS KMS: %.300s", refusal.ErrorCode(), arns.ReplaceAllString(refusal.ErrorMessage(), "the key"))
		if deniedState.MatchString(refusal.ErrorMessage()) {
			return fmt.Errorf("%w (%w)", ErrDenied, err)
		}
	case "AccessDeniedException", "DisabledException", "NotFoundException":
		return fmt.Errorf("%w (%s from AWS KMS)", ErrDenied, refusal.ErrorCode()) // its message names the account, which clients needn't see
	case "InvalidCiphertextException", "IncorrectKeyException":
		return fmt.Errorf("%w (%s from AWS KMS)", ErrWrong, refusal.ErrorCode())
	}
	return err
}
