package backuprepo

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/storage/objstore"
)

// An object with clients' data is sealed. One that the next backup must read, and that shows nothing of the data, is only signed:
//
//	signed = content, HMAC-SHA-256 of the object's name and the content, under the cluster's id and hash secret
//	sealed = age(hash secret, signed zstd frame)
//
// age proves only that an object was not altered. Anybody who has the public key can make another, so the signature
// shows that the cluster wrote it, under this name. The secret is in every object so that any one identity is enough to read it.

const secretTextBytes = 32

func newCompressor() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), // the options are valid
		zstd.WithEncoderConcurrency(transfersAtOnce), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	return e
}

func newDecompressor() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(objstore.MaxObjectBytes), zstd.WithDecoderConcurrency(transfersAtOnce))
	return d
}

// recipientsOf never quotes a recipient, since a secret key may have been given by mistake.
func recipientsOf(settings cluster.Backup) (all []age.Recipient, err error) {
	for i, text := range settings.Recipients {
		parsed, err := age.ParseRecipients(strings.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("recipient %d is no age public key, which begins with age1; `holdout backup keygen` makes one", i+1)
		}
		all = append(all, parsed...)
	}
	if len(all) > 1 {
		if _, err := age.Encrypt(io.Discard, all...); err != nil {
			return nil, err
		}
	}
	return all, settings.Validate()
}

// KeysOf tells one set of recipients from another.
func KeysOf(settings cluster.Backup) string {
	sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(settings.Recipients)), "\n")))
	return hex.EncodeToString(sum[:8])
}

func (r *Repository) signature(secret keyhash.Secret, name string, content []byte) []byte {
	key, _ := secret.MarshalText()
	mac := hmac.New(sha256.New, append(key, r.ClusterID...))
	mac.Write(append([]byte(name), 0))
	mac.Write(content)
	return mac.Sum(nil)
}

func (r *Repository) sign(name string, content []byte) []byte {
	return append(content, r.signature(*r.secret.Load(), name, content)...)
}

// checkSigned returns the content of a signed object.
func (r *Repository) checkSigned(secret keyhash.Secret, name string, signed []byte) (content []byte, ok bool) {
	content = signed[:max(0, len(signed)-sha256.Size)]
	return content, hmac.Equal(signed[len(content):], r.signature(secret, name, content))
}

func (r *Repository) seal(name string, payload []byte) ([]byte, error) {
	secret := *r.secret.Load()
	text, _ := secret.MarshalText()
	plain := r.compressor().EncodeAll(payload, append(make([]byte, 0, len(payload)*3/4+128), text...))
	plain = append(plain, r.signature(secret, name, plain[secretTextBytes:])...)
	if !r.Encrypted {
		return plain, nil
	}
	sealed := bytes.NewBuffer(make([]byte, 0, len(plain)+len(plain)/1024+1024))
	w, err := age.Encrypt(sealed, r.recipients...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

// ErrNeedsIdentity says that an encrypted repository was opened without a secret key.
var ErrNeedsIdentity = errors.New("it is encrypted; give the file with the secret key as --identity")

// age cannot tell a wrong key from damage to the part of an object that names its key.
var errWrongKey = errors.New("it is encrypted for another key than any in the file given as --identity, or the key in its header is damaged")

func (r *Repository) unseal(name string, sealed []byte) ([]byte, error) {
	plain, err := r.decrypt(sealed)
	if err != nil {
		return nil, err
	}
	var secret keyhash.Secret
	if len(plain) < secretTextBytes || secret.UnmarshalText(plain[:secretTextBytes]) != nil {
		return nil, errDamaged
	}
	compressed, ok := r.checkSigned(secret, name, plain[secretTextBytes:])
	if !ok && !r.Encrypted {
		return nil, fmt.Errorf("%w, or %w", errDamaged, errForeign)
	} else if !ok || secret.Fingerprint() != r.SecretFingerprint {
		return nil, errForeign
	}
	if r.secret.CompareAndSwap(nil, &secret); *r.secret.Load() != secret {
		return nil, errForeign
	}
	return r.decompressor().DecodeAll(compressed, nil)
}

func (r *Repository) decrypt(sealed []byte) ([]byte, error) {
	switch {
	case !r.Encrypted:
		return sealed, nil
	case len(r.identities) == 0:
		return nil, ErrNeedsIdentity
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(sealed)+bytes.MinRead))
	from, err := age.Decrypt(bytes.NewReader(sealed), r.identities...)
	if _, wrongKey := errors.AsType[*age.NoIdentityMatchError](err); wrongKey {
		return nil, errWrongKey
	} else if err == nil {
		_, err = plain.ReadFrom(from)
	}
	if err != nil {
		return nil, errDamaged
	}
	return plain.Bytes(), nil
}

// putSealed returns the object as it is stored.
func (r *Repository) putSealed(ctx context.Context, name string, payload []byte) ([]byte, error) {
	sealed, err := r.seal(name, payload)
	if err != nil {
		return nil, r.blame(name, err)
	}
	return sealed, r.put(ctx, name, sealed)
}

func (r *Repository) getSealed(ctx context.Context, name string) ([]byte, error) {
	sealed, err := r.get(ctx, name)
	if err != nil {
		return nil, err
	}
	payload, err := r.unseal(name, sealed)
	return payload, r.blame(name, err)
}
