package identity

import "encoding/hex"

// Fingerprint tells join tokens apart, and gives away none of their keys.
func Fingerprint(joinToken string) string {
	return hex.EncodeToString(derive(joinToken, "join token fingerprint", 16))
}
