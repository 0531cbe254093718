// Package identity turns a cluster's one secret, the join token, into
// everything that authenticates: nodes' certificates, the control API's
// certificate and the control API's bearer token.
//
// All of it is derived in memory, so a node needs no issuer, no disk and no
// correct clock to prove who it is. The price is that whoever holds the join
// token can act as any node; see journal/decisions/identity.md.
package identity

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"strings"
)

const (
	joinPrefix  = "ftjoin-"
	apiPrefix   = "ftapi-"
	secretBytes = 20
	pinBytes    = 20

	// minTokenLength keeps out passwords: anyone who can reach a node can test
	// guesses offline against its certificate.
	minTokenLength = 24
)

var tokenEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// NewToken returns a fresh join token.
func NewToken() string {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return joinPrefix + tokenEncoding.EncodeToString(secret)
}

// CheckToken says why a string cannot be a join token. Any long random string
// will do, so that a secret manager may make it.
func CheckToken(joinToken string) error {
	switch joinToken = strings.TrimSpace(joinToken); {
	case strings.HasPrefix(joinToken, apiPrefix):
		return errors.New("this is the API token; a node needs the cluster's join token")
	case len(joinToken) < minTokenLength:
		return errors.New("the join token is missing or too short; give every node the same random string of at least 24 characters")
	}
	return nil
}

// APIToken returns the control API's bearer token. It holds a secret, from
// which the join token cannot be recovered, and the pin of the API's key, by
// which its holder can recognise a node but not pose as one.
func APIToken(joinToken string) string {
	pin := keyPin(&apiKey(joinToken).PublicKey)
	return apiPrefix + tokenEncoding.EncodeToString(append(derive(joinToken, "api token", secretBytes), pin...))
}

func pinOfAPIToken(apiToken string) ([]byte, error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(apiToken), apiPrefix)
	raw, err := tokenEncoding.DecodeString(encoded)
	if !ok || err != nil || len(raw) != secretBytes+pinBytes {
		return nil, errors.New("this is not an API token; one starts with " + apiPrefix + " and is 70 characters long")
	}
	return raw[secretBytes:], nil
}

// derive returns n bytes that say nothing about those of any other purpose.
func derive(joinToken, purpose string, n int) []byte {
	key, err := hkdf.Key(sha256.New, []byte(strings.TrimSpace(joinToken)), []byte("forktree 1"), purpose, n)
	if err != nil {
		panic(err) // only for lengths that HKDF cannot give
	}
	return key
}

// NamedToken returns a further token for the cluster that apiToken belongs to, from a random seed. It has that
// token's form and pin, so its holder recognises the nodes by it, and says nothing of that token's secret.
func NamedToken(apiToken, seed string) (string, error) {
	pin, err := pinOfAPIToken(apiToken)
	if err != nil {
		return "", err
	}
	return apiPrefix + tokenEncoding.EncodeToString(append(derive(apiToken, "named token "+seed, secretBytes), pin...)), nil
}
