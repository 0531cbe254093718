package sdk

import "testing"

func TestReceiptsAreToldFromData(t *testing.T) {
	for body, want := range map[string]bool{
		"OK\n": true, "{}": true, `{"status": "ok"}`: true,
		"100": false, "[]": false, "true": false, `{"open":true}`: false, `{"ok":true,"price":1}`: false,
	} {
		if isReceipt([]byte(body)) != want {
			t.Errorf("%q is a receipt: %v", body, !want)
		}
	}
}

func TestTokensAreToldFromSettings(t *testing.T) {
	for body, want := range map[string]bool{
		`{"access_token":"a"}`: true, `{"access_token":"a","token_type":"Bearer"}`: true, `{"access_token":"a","expires_in":60}`: true,
		`{"access_token":"a","refresh_token":"b"}`: true, `{"access_token": "a", "scope": "read:a,b", "expires_at": 1}`: true,
		`{"access_token":"a","scope":"b","price":1}`: false, `{"access_token" : "a", "price" : 1}`: false,
		`{ "access_token" : "a", "refresh_token" : "b" }`: true, `{"access_token":"a","scope":"b","price" : 1}`: false,
		`[{"access_token":"a","scope":"sell"},{"access_token":"b","scope":"read"}]`: false, ` [{"access_token":"a","expires_in":60}]`: false,
		`{"access_token":"a","price":1}`: false, `{"expires_in":60}`: false,
	} {
		if isToken([]byte(body)) != want {
			t.Errorf("%q is a token: %v", body, !want)
		}
	}
}
