package users

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"strings"
)

// Login is what a user knows.
type Login struct{ Name, Secret string }

// NewLogin makes up a secret.
func NewLogin(name string) Login { return Login{Name: name, Secret: rand.Text()} }

// hash is what servers keep of a secret: the public half of a signing key derived
// from it. That is one-way like any hash, and can also check a Proof.
type hash [ed25519.PublicKeySize]byte

const hashPrefix = "ed25519:"

var encoding = base64.RawURLEncoding

func (h hash) String() string { return hashPrefix + encoding.EncodeToString(h[:]) }

func parseHash(text string) (hash, error) {
	encoded, ok := strings.CutPrefix(text, hashPrefix)
	decoded, err := encoding.DecodeString(encoded)
	if !ok || err != nil || len(decoded) != len(hash{}) {
		return hash{}, errors.New("that is not the hash of a secret")
	}
	return hash(decoded), nil
}

func (l Login) key() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("holdout user\x00" + l.Name + "\x00" + l.Secret))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (l Login) hash() hash { return hash(l.key().Public().(ed25519.PublicKey)) }

// Proof stands in for the secret at one audience, and is worthless at any other.
// An operator's command asks every process, so with the secret itself, whoever
// had broken into one gateway would soon be admin of them all.
func (l Login) Proof(audience string) string {
	return encoding.EncodeToString(ed25519.Sign(l.key(), []byte(audience)))
}

// Check gives the user whose login it is, or the zero User. An unknown name takes
// as long as a wrong secret.
func (l *List) Check(login Login) User {
	user, given := l.Find(login.Name), login.hash()
	if subtle.ConstantTimeCompare(user.hash[:], given[:]) != 1 {
		return User{}
	}
	return user
}

// CheckProof is Check for a Proof.
func (l *List) CheckProof(name, audience, proof string) User {
	user := l.Find(name)
	signature, err := encoding.DecodeString(proof)
	if err != nil || !ed25519.Verify(user.hash[:], []byte(audience), signature) {
		return User{}
	}
	return user
}
