package identity

import (
	"bytes"
	"testing"
)

func TestSecretOpensOnlyUnderItsNameAndToken(t *testing.T) {
	token, value := NewToken(), []byte("open sesame")
	sealed := NewSealer(token).Seal("door", value)
	if opened, err := NewSealer(token).Open("door", sealed); err != nil || !bytes.Equal(opened, value) || bytes.Contains(sealed, value) {
		t.Errorf("%q opened as %q, %v", sealed, opened, err)
	}
	for what, try := range map[string]func() ([]byte, error){
		"another name":  func() ([]byte, error) { return NewSealer(token).Open("gate", sealed) },
		"another token": func() ([]byte, error) { return NewSealer(NewToken()).Open("door", sealed) },
		"the API token": func() ([]byte, error) { return NewSealer(APIToken(token)).Open("door", sealed) },
		"a cut value":   func() ([]byte, error) { return NewSealer(token).Open("door", sealed[:3]) },
	} {
		if _, err := try(); err == nil {
			t.Errorf("it opened with %s", what)
		}
	}
}
