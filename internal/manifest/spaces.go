package manifest

import (
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// oddSpace matches what looks like a space, or like nothing, and is a letter to YAML. Text that is copied from a page has them.
const oddSpace = `[\x{a0}\x{2000}-\x{200b}\x{202f}\x{3000}]`

var (
	tabAsIndent       = regexp.MustCompile(`^ *\t`)
	oddSpaceAtEdge    = regexp.MustCompile(`^` + oddSpace + `|` + oddSpace + `$|:` + oddSpace + `|` + oddSpace + `#`)
	oddSpaceInSyntax  = regexp.MustCompile(`^[^#"']*?` + oddSpace)
	oddSpaceCharacter = regexp.MustCompile(oddSpace)
)

// blameSpace looks for a space that explains a syntax error. The parser may name the line on which the block around it began.
func blameSpace(text []byte, from int) (line int, cause string) {
	for i, content := range strings.Split(string(text), "\n") {
		switch {
		case i+1 < from:
		case tabAsIndent.MatchString(content):
			return i + 1, "this line is indented with a tab; use spaces"
		case oddSpaceInSyntax.MatchString(content):
			return i + 1, oddSpaceAdvice(content)
		}
	}
	return 0, ""
}

// findOddSpace looks for one that has silently become part of a key or a value that is not in quotes.
func findOddSpace(node *yaml.Node) (line int, cause string) {
	if node.Kind == yaml.ScalarNode && node.Style == 0 && oddSpaceAtEdge.MatchString(node.Value) {
		return node.Line, oddSpaceAdvice(node.Value) + ", or if it is meant put the text in quotes"
	}
	for _, inner := range node.Content {
		if line, cause = findOddSpace(inner); cause != "" {
			break
		}
	}
	return line, cause
}

func oddSpaceAdvice(text string) string {
	character := []rune(oddSpaceCharacter.FindString(text))[0]
	kind := "an unusual space"
	if character == '\u00a0' || character == '\u202f' {
		kind = "a no-break space"
	}
	return fmt.Sprintf("this line has %s (%U); use an ordinary space", kind, character)
}
