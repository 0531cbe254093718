package access

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"time"
)

// These stand where a token's name would. No token can have them.
const (
	ClusterName = "(cluster)"
	UnknownName = "(unknown)"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}$`)

// CheckName says why a string cannot name a token.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.16q cannot name a token; use up to 63 letters, digits, hyphens, underscores, dots and @", name)
	}
	return nil
}

// A Token is what is kept of a named token. The token itself cannot be had from it.
type Token struct {
	Name string `json:"name"`
	Grant
	Hash      string    `json:"hash"`   // by Issuer.Hash
	Issuer    string    `json:"issuer"` // its ID
	Created   time.Time `json:"created"`
	CreatedBy string    `json:"created_by"`
	Expires   time.Time `json:"expires,omitzero"`
	Revoked   bool      `json:"revoked,omitempty"`
	// Former has the hashes of the last tokens that had this name, the newest first.
	Former []string `json:"former,omitempty"`
}

// A State says whether a token works.
type State string

// The states. A token is void if its issuer is no longer the cluster's.
const (
	Valid   State = "valid"
	Expired State = "expired"
	Revoked State = "revoked"
	Void    State = "void"
)

// State takes the cluster's present issuer.
func (t Token) State(issuer Issuer, now time.Time) State {
	switch {
	case t.Revoked:
		return Revoked
	case !t.Expires.IsZero() && !now.Before(t.Expires):
		return Expired
	case t.Issuer != issuer.ID():
		return Void
	}
	return Valid
}

// An Issuer is a cluster with one join token and one epoch of its catalog. Tokens end with it: whoever
// had the former join token may have made them, and a catalog that has lost writes may have lost their revocation.
type Issuer struct {
	Key   string // the cluster's own API token
	Epoch string
}

// ID tells issuers apart, and says nothing of the key.
func (i Issuer) ID() string { return Sign(i.Key, "issuer "+i.Epoch)[:16] }

// Hash is keyed, so that whoever can only write to etcd cannot add a token.
func (i Issuer) Hash(token string) string { return Sign(i.Key, "token "+token) }

// Sign returns the text's HMAC-SHA-256, in hex.
func Sign(key, text string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}
