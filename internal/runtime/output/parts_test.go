package output

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"testing"
)

func TestEveryLongPartOfASecretIsHidden(t *testing.T) {
	for _, secret := range []string{"sk_live_51Hq7Zr9TxWb3Kd8NvYc", "correct-horse-battery", "7abcdefghijklmnopq8"} {
		var r Redactor
		r.Hide([]byte(secret))
		for from := range len(secret) {
			for to := from + longPart; to <= len(secret); to++ {
				if got := r.Redact("<" + secret[from:to] + ">"); got != "<[secret]>" {
					t.Errorf("%s was logged as %s", secret[from:to], got)
				}
			}
		}
	}
}

func TestCredentialsInASecretAreHiddenAndItsHostsAreNot(t *testing.T) {
	var r Redactor
	r.Hide([]byte("postgres://shop:sw%40rdf@orders.example.com:5432/tickets"))
	r.Redact("a search between two secrets")
	r.Hide([]byte("host=db password='open up' dbname=production"))
	r.Hide([]byte(`{"user": "shop", "api_key": "rosebud"}`))
	r.Hide([]byte("Zr9Tx/Wb3Kd8NvYc"))
	for printed, want := range map[string]string{
		"the password sw@rdf is wrong": "the password [secret] is wrong", "Basic c2hvcDpzd0ByZGY=": "Basic c2hvcDp[secret]Y=",
		"tried open up": "tried [secret]", "key: rosebud": "key: [secret]", "key Zr9Tx%2FWb...": "key [secret]...",
		`{"user": "shop", "api_key": "none"}`:   "",
		"lookup orders.example.com:5432 failed": "", "a wrong password in production": "", "the key that ends in NvYc": "",
	} {
		if got := r.Redact(printed); got != want && (want != "" || got != printed) {
			t.Errorf("%q was logged as %q", printed, got)
		}
	}
}

func TestKeyIsHiddenWhereverItStandsInItsSecret(t *testing.T) {
	const key = "sk_live_51Hq7Zr9TxWb3Kd8NvYc"
	for _, secret := range []string{"https://" + key + ":@pay.example/", "https://" + key + ":x-oauth-basic@git.example", `{"` + key + `": 1, "client_x509_cert_url": 2}`} {
		var r Redactor
		r.Hide([]byte(secret))
		if got := r.Redact("client_x509_cert_url " + key); got != "client_x509_cert_url [secret]" {
			t.Errorf("the key of %s was logged as %s", secret, got)
		}
	}
}

func TestEveryLongPartOfASecretIsHiddenInHexAndBase64(t *testing.T) {
	const secret = "sk_live_51Hq7Z???>>>r9TxWb3Kd8NvYc"
	var r Redactor
	r.Hide([]byte(secret))
	for from := range len(secret) {
		for to := from + longPart; to <= len(secret); to++ {
			part := []byte(secret[from:to])
			for _, format := range []string{"[%x]", "[%X]", "[% x]", "%d"} {
				if got := r.Redact(fmt.Sprintf(format, part)); got != "[[secret]]" {
					t.Fatalf("%s as %s was logged as %s", part, format, got)
				}
			}
			for _, before := range []string{"", "!", "!!"} {
				plain := append([]byte(before), part...)
				standard := base64.RawStdEncoding.EncodeToString(plain)
				for _, printed := range []string{standard, url.QueryEscape(standard), base64.RawURLEncoding.EncodeToString(plain)} {
					// A character at either end may have bits that are not the secret's.
					if got := r.Redact(printed); len(got) > len(before)+len(hiddenMark)+2 {
						t.Fatalf("%s as %s was logged as %s", part, printed, got)
					}
				}
			}
		}
	}
	const harmless = "trace 4bf92f3577b34da6a3ce929d0e0e4736 sent c2VhdCAxMiBpbiByb3cgNw== to 10 20 30 40 50 60 70 80"
	if got := r.Redact(harmless); got != harmless {
		t.Errorf("logged %s", got)
	}
}

func TestSecretIsHiddenInNodesColumns(t *testing.T) {
	var r Redactor
	r.Hide([]byte("sk_live_51Hq7Zr9TxWb3Kd8NvYc"))
	for _, row := range []string{"115, 107, 95, 108, 105, 118, 101, 95", "53,  49, 72, 113,  55,  90, 114, 57", "78, 118, 89,  99"} {
		if got := r.Redact(row); got != hiddenMark {
			t.Errorf("logged %s", got)
		}
	}
}
