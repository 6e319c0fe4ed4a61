package codec

import (
	"bytes"
	"testing"
)

// record had only its number in an earlier release.
type record struct {
	number uint64
	small  uint8
	signed int64
	flag   bool
	text   string
}

func (r *record) fields(f *Fields) {
	UintField(f, 1, &r.small)
	IntField(f, 2, &r.signed)
	BoolField(f, 4, &r.flag)
	TextField(f, 200, &r.text)
}

func (r record) encode() []byte { return AppendUint(AppendFields(nil, r.fields), r.number) }

func decodeRecord(b []byte) (r record, err error) {
	in := NewReader(b)
	in.Fields(r.fields)
	r.number = in.Uint()
	return r, in.Finish()
}

func TestFieldsThatAreZeroLeaveTheOldEncodingAsItWas(t *testing.T) {
	for number := range uint64(1 << 16) {
		r, old := record{number: number}, AppendUint(nil, number)
		if got := r.encode(); !bytes.Equal(got, old) {
			t.Fatalf("%d is encoded as %x; want %x", number, got, old)
		}
		if got, err := decodeRecord(old); got != r || err != nil {
			t.Fatalf("%d is decoded as %+v, %v", number, got, err)
		}
	}
}

func TestFieldsKeepTheirEncoding(t *testing.T) {
	r := record{number: 9, small: 3, signed: -2, flag: true, text: "ab"}
	want := []byte("\xff\x00" + "\x01\x01\x03" + "\x02\x01\x03" + "\x04\x01\x01" + "\xc8\x02ab" + "\x00" + "\x09")
	if got := r.encode(); !bytes.Equal(got, want) {
		t.Errorf("got %x; want %x", got, want)
	}
	if got, err := decodeRecord(want); got != r || err != nil {
		t.Errorf("got %+v, %v; want %+v", got, err, r)
	}
}

func TestMalformedFieldsAreRefused(t *testing.T) {
	for name, block := range map[string]string{
		"no field":          "\x00",
		"an unknown tag":    "\x03\x01\x01\x00",
		"a tag twice":       "\x01\x01\x01\x01\x01\x01\x00",
		"falling tags":      "\x02\x01\x01\x01\x01\x01\x00",
		"a zero":            "\x01\x01\x00\x00",
		"a number too high": "\x01\x02\x81\x02\x00",
		"bytes left over":   "\x01\x02\x01\x01\x00",
		"a value cut short": "\x01\x09\x01\x00",
		"no end":            "\x01\x01\x01",
	} {
		if r, err := decodeRecord([]byte(fieldsFollow + block + "\x09")); err == nil {
			t.Errorf("a block with %s is decoded as %+v", name, r)
		}
	}
}

func FuzzFields(f *testing.F) {
	f.Add(record{number: 127, small: 255, signed: -1 << 63, flag: true, text: "\x00"}.encode())
	f.Add([]byte(fieldsFollow))
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := decodeRecord(b)
		if err != nil {
			return
		}
		if again, err := decodeRecord(r.encode()); again != r || err != nil {
			t.Errorf("%+v came back as %+v, %v", r, again, err)
		}
	})
}
