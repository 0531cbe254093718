package reseed

import (
	"strings"
	"testing"
)

func TestOnlyAnOwnerThatAScriptMakesOnceCounts(t *testing.T) {
	for source, want := range map[string]string{
		"my $owner = hostname . \":$$\";\nlock($owner);":                        "owner",
		"<?php\n$lockToken = bin2hex(random_bytes(8));\nlock($lockToken);":      "lockToken",
		"our $holder = Data::UUID->new->create_str;\nlock($holder);":            "holder",
		"my $owner = 'shop'; my $pause = rand;\nlock($owner);":                  "",
		"my $owner = $$config{uuid};\nlock($owner);":                            "",
		"my $lockfile = \"/tmp/$$\";\nopen $lockfile;":                          "",
		"$leaseSeconds = 30 + mt_rand(0, 5);\nlock($leaseSeconds);":             "",
		"my $owner_email = 'root@' . hostname;\nmail($owner_email);":            "",
		"$cardholder = 'Test ' . rand();\necho $cardholder;":                    "",
		"$owner = $config['hostname'];\necho $owner;":                           "",
		"my $owner = $config{hostname} || $hostname;\nprint $owner;":            "",
		"$owner = row('select name from shops order by rand()');\necho $owner;": "",
		"my $owner = $uuid->create_str;\nlock($owner);":                         "owner",
		"$lockHolderID = gethostname();\nlock($lockHolderID);":                  "lockHolderID",
		"$release = uniqid();\necho $release;":                                  "",
		"$newOwner = fn() => uniqid();\nlock($newOwner());":                     "",
		"sub buy {\n  my $owner = rand;\n  lock($owner);\n}":                    "",
		"my $owner = rand;\nsub buy { $owner = rand; lock($owner) }":            "",
	} {
		if got := strings.Join(ScriptOwners(source), " "); got != want {
			t.Errorf("%s\ngot %q, want %q", source, got, want)
		}
	}
	for command, want := range map[string]string{"/usr/bin/perl -w shop.pl": "shop.pl", "php8.2 shop.php": "shop.php", "php -S :8080 shop.php": "", "php-cgi shop.php": ""} {
		if got := ScriptOf(strings.Fields(command)); got != want {
			t.Errorf("%s: got %q", command, got)
		}
	}
}
