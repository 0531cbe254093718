package reseed

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// No agent sees Perl or PHP make an id. But the top level of the script that a lasting process
// was started with has run once, so a deploy reads that for variables that are called an owner.

var (
	interpreter    = regexp.MustCompile(`^(perl|php)[\d.]*$`)
	scriptVariable = regexp.MustCompile(`(?m)^(?:my |our )?\$(\w+)\s*=([^;\n]*)`)
	scriptOwner    = regexp.MustCompile(`((^|_)(holder|lease)|Holder|Lease|^(HOLDER|LEASE)|_(HOLDER|LEASE)|(?i:owner|(lock|lease)holder))(?i:_?(id|uuid|token|name|key|tag))?$|(?i:(^|[^bc])lock_?(id|token))`)
	scriptMaker    = regexp.MustCompile(`\b(uniqid|random_bytes|random_int|mt_rand|rand|getmypid|gethostname|hostname)\b|(?i:uuid\w*(\(|::|->))|\$\$(\W|$)`)
	// These only name a maker: text that is taken as it stands, a variable, and a key.
	scriptMention  = regexp.MustCompile(`'[^']*'|\$(hostname|rand)\b|\{\w+\}|\["\w+"\]`)
	scriptFunction = regexp.MustCompile(`\b(sub|fn|function)\b`)
)

// ScriptOf returns the file that a process's arguments give Perl or PHP to run, or "". PHP's own server runs that for each request.
func ScriptOf(arguments []string) string {
	if len(arguments) == 0 || !interpreter.MatchString(path.Base(arguments[0])) || slices.Contains(arguments, "-S") {
		return ""
	}
	for _, argument := range arguments[1:] {
		if slices.Contains([]string{".pl", ".psgi", ".php"}, path.Ext(argument)) {
			return argument
		}
	}
	return ""
}

// ScriptOwners returns the variables that a script's top level gives an id, and that no other line sets.
func ScriptOwners(source string) (names []string) {
	const most = 16
	for _, found := range scriptVariable.FindAllStringSubmatch(source, -1) {
		name, value := found[1], scriptMention.ReplaceAllString(found[2], "_")
		if scriptOwner.MatchString(name) && scriptMaker.MatchString(value) && !scriptFunction.MatchString(value) {
			names = append(names, name)
		}
	}
	return slices.DeleteFunc(names[:min(len(names), most)], func(name string) bool {
		return len(regexp.MustCompile(`\$`+name+`\s*=[^=~>]`).FindAllStringIndex(source, 2)) > 1 || strings.Count(source, "$"+name) == 1
	})
}
