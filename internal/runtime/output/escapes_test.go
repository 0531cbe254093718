package output

import (
	"strings"
	"testing"
)

func TestSecretIsHiddenWhicheverOfItsBytesAreEscaped(t *testing.T) {
	for secret, printed := range map[string][]string{
		"Xk3!vR8#qLm2": {"Xk3!vR8%23qLm2", "Xk3%21vR8%23qLm2", "Xk3!vR8%2523qLm2", "586B332176523823714C6D32", "%58%6b%33%21%76%52%38%23%71%4c%6d%32"},
		"/a b/c?d~e*":  {"/a%20b/c%3Fd~e%2A", "%2fa+b%2fc%3fd%7ee*", `\/a b\/c?d~e*`},
		"50%41 off#1":  {"50%41%20off%231", "50%2541+off%231"},
		"pä's 🎫 key":   {`p\u00e4's \ud83c\udfab key`, `p\xc3\xa4\'s \xf0\x9f\x8e\xab key`, "p%C3%A4's%20%F0%9F%8E%AB%20key"},
		"???>>>???":    {"Pz8_Pj4-Pz8_", "Pz8%2FPj4%2BPz8%2F"},
	} {
		var r Redactor
		r.Hide([]byte(secret))
		for _, spelling := range printed {
			if shown := r.Redact("<" + spelling + ">"); shown != "<[secret]>" {
				t.Errorf("%s is shown as %s", spelling, shown)
			}
			for kept := 3; kept < len(spelling); kept++ {
				if shown := r.redact("<"+spelling[:kept], true); shown != "<[secret]" {
					t.Errorf("cut at %s, it is shown as %s", spelling[:kept], shown)
				}
			}
		}
		if other := `100% of a+b, \u12 %zz \`; r.Redact(other) != other {
			t.Errorf("other text is shown as %s", r.Redact(other))
		}
	}
}

func TestSecretMadeOfEscapesIsHidden(t *testing.T) {
	for _, part := range []string{`\`, "%25", "+"} {
		var r Redactor
		r.Hide([]byte(strings.Repeat(part, 64)))
		if shown := r.Redact(strings.Repeat(part, 128)); shown != hiddenMark {
			t.Errorf("it is shown as %s", shown)
		}
	}
}
