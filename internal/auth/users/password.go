package users

import (
	"crypto/tls"
	"strings"
)

// proofPrefix marks a password that is a Proof. No secret has a colon.
const proofPrefix = "proof:"

// BoundTo gives a login for AUTH that is good on one connection alone, and does not have the secret.
func (l Login) BoundTo(connection tls.ConnectionState) (Login, error) {
	audience, err := audienceOf(connection)
	if err != nil {
		return Login{}, err
	}
	return Login{Name: l.Name, Secret: proofPrefix + l.Proof(audience)}, nil
}

// CheckOn is Check for a login that may be BoundTo the connection over which it came.
func (l *List) CheckOn(connection tls.ConnectionState, given Login) User {
	proof, bound := strings.CutPrefix(given.Secret, proofPrefix)
	if !bound {
		return l.Check(given)
	}
	audience, err := audienceOf(connection)
	if err != nil {
		return User{}
	}
	return l.CheckProof(given.Name, audience, proof)
}

// audienceOf is the same at both ends of a connection, and at no other: see RFC 9266.
func audienceOf(connection tls.ConnectionState) (string, error) {
	binding, err := connection.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
	return "holdout client\x00" + string(binding), err
}
