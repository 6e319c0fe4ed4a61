package wire

import (
	"fmt"

	"holdout/internal/codec"
)

// Message is a pointer to a struct of messages.go, history.go or scrub.go. A new one
// needs a tag, a blank and a tag method here, and its routes in senders.go.
type Message interface {
	tag() tag
	append(b []byte) []byte
	read(r *codec.Reader)
}

// extended is a Message that has gained fields since format.Second. They stand in front of its tag.
// A sender leaves each of them zero until the format that added it is active.
type extended interface {
	fields(f *codec.Fields)
}

// tag is the byte that tells a frame's type. The numbers travel: add only at the end.
type tag uint8

const (
	tagVoting tag = iota + 1
	tagHello
	tagStanding
	tagRegister
	tagRegistered
	tagBatch
	tagReplies
	tagRead
	tagFetch
	tagFetched
	tagApply
	tagReport
	tagNominate
	tagNominees
	tagRecall
	tagMilestones
	tagDigest
	tagDigested
	tagOutvoted
	tagLinkMark
	tagConfirm
	tagAttested
	tagCancel
	tagLinkReport
	tagAskTime
	tagTellTime
	tagPreload
	tagPreloaded
	tagAskOffer
	tagOffer
	tagScrubProgress
	tagUsers
)

var blanks = [...]func() Message{
	tagVoting:     func() Message { return new(Voting) },
	tagHello:      func() Message { return new(Hello) },
	tagStanding:   func() Message { return new(Standing) },
	tagRegister:   func() Message { return new(Register) },
	tagRegistered: func() Message { return new(Registered) },
	tagBatch:      func() Message { return new(Batch) },
	tagReplies:    func() Message { return new(Replies) },
	tagRead:       func() Message { return new(Read) },
	tagFetch:      func() Message { return new(Fetch) },
	tagFetched:    func() Message { return new(Fetched) },
	tagApply:      func() Message { return new(Apply) },
	tagReport:     func() Message { return new(Report) },
	tagNominate:   func() Message { return new(Nominate) },
	tagCancel:     func() Message { return new(Cancel) },
	tagNominees:   func() Message { return new(Nominees) },
	tagRecall:     func() Message { return new(Recall) },
	tagMilestones: func() Message { return new(Milestones) },
	tagDigest:     func() Message { return new(Digest) },
	tagDigested:   func() Message { return new(Digested) },
	tagOutvoted:   func() Message { return new(Outvoted) },
	tagLinkMark:   func() Message { return new(LinkMark) },
	tagConfirm:    func() Message { return new(Confirm) },
	tagAttested:   func() Message { return new(Attested) },
	tagLinkReport: func() Message { return new(LinkReport) },
	tagAskTime:    func() Message { return new(AskTime) },
	tagTellTime:   func() Message { return new(TellTime) },
	tagPreload:    func() Message { return new(Preload) },
	tagPreloaded:  func() Message { return new(Preloaded) },
	tagAskOffer:   func() Message { return new(AskOffer) },
	tagUsers:      func() Message { return new(Users) },
	tagOffer:      func() Message { return new(Offer) },

	tagScrubProgress: func() Message { return new(ScrubProgress) },
}

func (*Voting) tag() tag     { return tagVoting }
func (*Hello) tag() tag      { return tagHello }
func (*Standing) tag() tag   { return tagStanding }
func (*Register) tag() tag   { return tagRegister }
func (*Registered) tag() tag { return tagRegistered }
func (*Batch) tag() tag      { return tagBatch }
func (*Replies) tag() tag    { return tagReplies }
func (*Read) tag() tag       { return tagRead }
func (*Fetch) tag() tag      { return tagFetch }
func (*Fetched) tag() tag    { return tagFetched }
func (*Apply) tag() tag      { return tagApply }
func (*Report) tag() tag     { return tagReport }
func (*Nominate) tag() tag   { return tagNominate }
func (*Cancel) tag() tag     { return tagCancel }
func (*Nominees) tag() tag   { return tagNominees }
func (*Recall) tag() tag     { return tagRecall }
func (*Milestones) tag() tag { return tagMilestones }
func (*Digest) tag() tag     { return tagDigest }
func (*Digested) tag() tag   { return tagDigested }
func (*Outvoted) tag() tag   { return tagOutvoted }
func (*LinkMark) tag() tag   { return tagLinkMark }
func (*Confirm) tag() tag    { return tagConfirm }
func (*Attested) tag() tag   { return tagAttested }
func (*LinkReport) tag() tag { return tagLinkReport }
func (*AskTime) tag() tag    { return tagAskTime }
func (*TellTime) tag() tag   { return tagTellTime }
func (*Preload) tag() tag    { return tagPreload }
func (*Preloaded) tag() tag  { return tagPreloaded }

// Encode makes the frame of a message.
func Encode(m Message) []byte {
	b := make([]byte, 0, 128)
	if e, ok := m.(extended); ok {
		b = codec.AppendFields(b, e.fields)
	}
	return m.append(append(b, byte(m.tag())))
}

// Decode reads a frame. Byte slices in the message alias it, and an empty list
// comes back as nil. A value that was nil, for an absent key, stays nil, and an
// empty one stays empty.
func Decode(frame []byte) (Message, error) {
	r := codec.NewReader(frame)
	fields := r.FieldBlock()
	t := int(r.Byte())
	if t >= len(blanks) || blanks[t] == nil {
		return nil, fmt.Errorf("message of unknown type %d: do all processes run the same version?", t)
	}
	m := blanks[t]()
	m.read(r)
	if len(fields) > 0 {
		if e, ok := m.(extended); !ok || codec.DecodeFields(fields, e.fields) != nil {
			r.Fail()
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("message %T: %w", m, err)
	}
	return m, nil
}
