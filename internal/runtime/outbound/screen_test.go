package outbound

import "testing"

// Nothing is dialled here.
func TestLinkLocalAddressIsReachedOnlyUnderItsOwnName(t *testing.T) {
	for _, c := range []struct {
		host, address string
		allowed       bool
	}{
		{"169.254.7.7", "169.254.7.7:80", true}, {"pay.example", "192.0.2.1:443", true}, {"db.example", "10.0.0.1:5432", true},
		{"pay.example", "169.254.7.7:80", false}, {"pay.example", "[::ffff:169.254.7.7]:80", false}, {"", "[fe80::7%lo]:80", false},
	} {
		if err := Screen(nil).Control(c.host)("tcp", c.address, nil); (err == nil) != c.allowed {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
