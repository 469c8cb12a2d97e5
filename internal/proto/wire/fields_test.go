package wire_test

import (
	"reflect"
	"regexp"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var numbered = regexp.MustCompile(`^[1-9]\d*,keyasint,omitzero$`)

func allMessages() []any {
	messages := []any{
		wire.Summons{Request: cbor.RawMessage{1}}, wire.Return{}, wire.Finding{}, wire.Precedent{},
		wire.Testimony{}, jury.Ban{}, wire.Attestation{}, wire.Notice{},
		wire.Bring{}, wire.Brought{},
		errand, advice, overlay.Greet{}, overlay.Greeted{}, overlay.WhereReply{}, overlay.Past{}, overlay.DialBack{}, overlay.Knock{},
		overlay.Turn{}, overlay.TurnReply{}, overlay.Lookup{}, overlay.LookupReply{}, overlay.Vouch{}, overlay.VouchReply{},
		overlay.Digest{}, overlay.DigestReply{}, overlay.Exchange{}, overlay.ExchangeReply{}, overlay.Tell{}, overlay.Reach{}, overlay.ReachReply{},
	}
	for _, e := range exchanges() {
		messages = append(messages, e.request, e.reply)
	}
	return messages
}

// The encoder would silently drop two fields of one number, and send the name of one that has none.
func TestEveryFieldHasANumberOfItsOwn(t *testing.T) {
	var check func(reflect.Type)
	check = func(message reflect.Type) {
		if kind := message.Kind(); kind == reflect.Pointer || kind == reflect.Slice {
			check(message.Elem())
		}
		if message.Kind() != reflect.Struct || message.NumField() == 0 || message.Field(0).Tag == "" || message.Field(0).Name == "_" {
			return
		}
		taken := map[string]bool{}
		for field := range message.Fields() {
			tag := field.Tag.Get("cbor")
			if field.IsExported() && tag != "-" && (!numbered.MatchString(tag) || taken[tag]) {
				t.Errorf("%v.%s has the tag %q", message, field.Name, tag)
			}
			taken[tag] = true
			check(field.Type)
		}
	}
	for _, message := range allMessages() {
		check(reflect.TypeOf(message))
	}
}

func TestUnknownFieldsAreSkippedAndMissingOnesAreZero(t *testing.T) {
	for _, message := range allMessages() {
		fields := map[int]cbor.RawMessage{}
		if err := cbor.Unmarshal(must(cbor.Marshal(message)), &fields); err != nil {
			t.Fatalf("%T: %v", message, err)
		}
		fields[99] = must(cbor.Marshal(map[int][]string{1: {"from a later release"}}))
		later, earlier := reflect.New(reflect.TypeOf(message)), reflect.New(reflect.TypeOf(message))
		if err := cbor.Unmarshal(must(cbor.Marshal(fields)), later.Interface()); err != nil || !reflect.DeepEqual(later.Elem().Interface(), message) {
			t.Errorf("%T with an unknown field decodes as %+v, %v", message, later, err)
		}
		if err := cbor.Unmarshal(must(cbor.Marshal(struct{}{})), earlier.Interface()); err != nil || !earlier.Elem().IsZero() {
			t.Errorf("%T without fields decodes as %+v, %v", message, earlier, err)
		}
	}
}
