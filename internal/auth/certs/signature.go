package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"strings"

	"holdout/internal/cluster"
)

var signatureEncoding = base64.RawURLEncoding

// Sign gives this process's signature of a text, with its certificate, as one word that any peer can check and pass on.
func (r *Ring) Sign(text string) (string, error) {
	own := r.credentials.Load().own
	signature, err := crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, []byte(text), crypto.SHA256)
	return signatureEncoding.EncodeToString(own.Leaf.Raw) + "." + signatureEncoding.EncodeToString(signature), err
}

// Signer says which process has signed a text. A signature outlasts its certificate, but not that certificate's authority.
func (r *Ring) Signer(text, signed string) (cluster.Process, error) {
	first, second, _ := strings.Cut(signed, ".")
	raw, badCertificate := signatureEncoding.DecodeString(first)
	signature, badSignature := signatureEncoding.DecodeString(second)
	leaf, err := x509.ParseCertificate(raw)
	if err := errors.Join(badCertificate, badSignature, err); err != nil {
		return "", err
	}
	if err := leaf.CheckSignature(x509.ECDSAWithSHA256, []byte(text), signature); err != nil {
		return "", err
	}
	who, err := r.credentials.Load().trust.identifyAt(leaf.NotBefore.Add(backdating), r.clusterID, leaf)
	return who.Process, err
}
