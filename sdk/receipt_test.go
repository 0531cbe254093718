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
