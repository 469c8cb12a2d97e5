package invitation

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
)

var sample = Invitation{
	Network: [16]byte{1, 2, 3}, Secret: bytes.Repeat([]byte{7}, SecretBytes),
	Addresses: []string{"home.example:7707", "[2001:db8::1]:7707"},
}

func TestAnInvitationIsReadAsPeoplePasteIt(t *testing.T) {
	s := sample.Encode()
	for name, pasted := range map[string]string{
		"as it is":         s,
		"from Notepad":     "\ufeff" + s + " \r\n",
		"in curly quotes":  "“" + s + "”.",
		"as code":          "```\n" + s + "\n```",
		"from a phone":     "M" + s[1:],
		"in capitals":      strings.ToUpper(s),
		"in a quoted mail": "> " + s[:70] + "\r\n> " + s[70:140] + "=\r\n> " + s[140:],
		"hyphenated":       s[:6] + "-\n" + s[6:50] + "\u00ad\u200b" + s[50:],
		"from a terminal":  "ana@home:~$ murmur invite\n" + s + "\nSend it privately.\n",
		"with a subject":   "Subject: Your Murmur invite\n\n" + s + "\nMake your own with murmur invite",
		"in a sentence":    "Hello, join us: murmur node --join " + s + " and say hello, 2 of us are in",
	} {
		if got, err := Parse(pasted); !In(pasted) || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestAHostsNameIsNoInvitation(t *testing.T) {
	if In("murmur-invite.example:7707") {
		t.Error("it is taken for one")
	}
}

// What is taken for an address is quoted in the error, and so would put the secret in a service's log.
func TestAnInvitationWithADamagedStartIsNoAddress(t *testing.T) {
	s := sample.Encode()
	for _, damaged := range []string{s[1:], s[len(prefix):], "murmer" + s[6:]} {
		if _, err := Parse(damaged); !In(damaged) || !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", damaged, err)
		}
	}
}

func TestADamagedInvitationNeverNamesAnotherNetwork(t *testing.T) {
	s := sample.Encode()
	for i := len(prefix); i < len(s)-1; i++ {
		for _, damaged := range []string{s[:i], s[:i] + s[i+1:], s[:i] + "7" + s[i+1:], s[:i] + "0" + s[i+1:]} {
			if got, err := Parse(damaged); !errors.Is(err, ErrDamaged) && !reflect.DeepEqual(got, sample) {
				t.Errorf("%s: %+v, %v", damaged, got, err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample.Encode())
	f.Add(Invitation{Addresses: []string{"open.example:1"}}.Encode())
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		if read, err := Parse(text); err == nil {
			if again, err := Parse(read.Encode()); !reflect.DeepEqual(again, read) {
				t.Errorf("%+v became %+v, %v", read, again, err)
			}
		}
	})
}
