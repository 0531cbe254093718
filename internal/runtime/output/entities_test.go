package output

import "testing"

func TestSecretIsHiddenInHTMLsEntities(t *testing.T) {
	var r Redactor
	r.Hide([]byte(`<pa&ss'wörd"`))
	for _, text := range []string{"&lt;pa&amp;ss&#39;w&ouml;rd&quot;", "&#x3C;pa&#38;ss&apos;wörd&#34;"} {
		if got := r.Redact("a &amp; " + text + " b"); got != "a &amp; [secret] b" {
			t.Errorf("the log has %q", got)
		}
	}
}
