package export

import (
	"encoding/base64"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"holdout/internal/operator/ledgerclient"
)

// A row has the same columns in every format. Its Parquet schema names them.
type row interface{ spell(*line) }

type postingRow struct {
	Cursor        string    `parquet:"cursor"`
	Number        int64     `parquet:"number,delta"`
	Time          time.Time `parquet:"time,timestamp(millisecond)"`
	Kind          string    `parquet:"kind,dict"`
	ID            string    `parquet:"id"`
	User          string    `parquet:"user,dict"`
	Memo          string    `parquet:"memo"`
	Asset         string    `parquet:"asset,dict"`
	Hold          string    `parquet:"hold"`
	Refund        string    `parquet:"refund"`
	From          string    `parquet:"from"`
	To            string    `parquet:"to"`
	Amount        *int64    `parquet:"amount"`
	FromAvailable *int64    `parquet:"from_available"`
	FromHeld      *int64    `parquet:"from_held"`
	ToAvailable   *int64    `parquet:"to_available"`
	ToHeld        *int64    `parquet:"to_held"`
	Floor         string    `parquet:"floor"`
	State         string    `parquet:"state,dict"`
	Daily         *int64    `parquet:"daily"`
	Monthly       *int64    `parquet:"monthly"`
	Ceiling       *int64    `parquet:"ceiling"`
	Zone          string    `parquet:"zone,dict"`
	Ref           string    `parquet:"ref"`
	Part          *int64    `parquet:"part"`
	Parts         *int64    `parquet:"parts"`
	Original      *int64    `parquet:"original"`
}

func rowOf(p *ledgerclient.Posting) postingRow {
	return postingRow{
		p.Cursor.String(), int64(p.Cursor.Number), ledgerclient.TimeOf(p.Cursor), p.Kind,
		Text(p.ID), Text(p.User), Text(p.Memo), Text(p.Asset), Text(p.Hold), Text(p.Refund), Text(p.From), Text(p.To),
		p.Amount, p.FromAvailable, p.FromHeld, p.ToAvailable, p.ToHeld, p.Floor, p.State,
		limit(p.Limits.Daily), limit(p.Limits.Monthly), limit(p.Limits.Ceiling), p.Limits.Zone,
		Text(p.Ref), p.Part, p.Parts, p.Original,
	}
}

func (r postingRow) spell(l *line) {
	l.plain(r.Cursor)
	l.numbers(&r.Number)
	l.time(r.Time)
	l.plain(r.Kind)
	l.texts(r.ID, r.User, r.Memo, r.Asset, r.Hold, r.Refund, r.From, r.To)
	l.numbers(r.Amount, r.FromAvailable, r.FromHeld, r.ToAvailable, r.ToHeld)
	l.plain(r.Floor, r.State)
	l.numbers(r.Daily, r.Monthly, r.Ceiling)
	l.texts(r.Zone, r.Ref)
	l.numbers(r.Part, r.Parts, r.Original)
}

type balanceRow struct {
	Account   string `parquet:"account"`
	Asset     string `parquet:"asset,dict"`
	Available int64  `parquet:"available"`
	Held      int64  `parquet:"held"`
}

func (r balanceRow) spell(l *line) {
	l.texts(r.Account, r.Asset)
	l.numbers(&r.Available, &r.Held)
}

// limit is nil for one that is not set.
func limit(text string) *int64 {
	if text == "" { // an error would be allocated
		return nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil
	}
	return &n
}

// EncodedPrefix begins a value that is written in base 64.
const EncodedPrefix = "base64:"

// Text makes a client's bytes fit a format that allows only UTF-8, in a way that can be undone.
func Text(value string) string {
	if value == "" || utf8.ValidString(value) && !strings.ContainsRune(value, 0) && !strings.HasPrefix(value, EncodedPrefix) {
		return value
	}
	return encode(value)
}

func encode(value string) string {
	return EncodedPrefix + base64.StdEncoding.EncodeToString([]byte(value))
}

const formulaStarts = "-=+@＝＋－＠"

// innerFormula finds what would begin a cell with a formula in a spreadsheet that splits at semicolons or tabs.
// Quotes do not stop that, since for such a reader they stand in the middle of a cell.
var innerFormula = regexp.MustCompile(`[;\t\r\n][\s\pZ"]*[` + formulaStarts + `]`)

// Cell puts an apostrophe before a text that a spreadsheet would run as a formula. A text
// that begins with an apostrophe gets another, so removing one always gives the text back.
// A text with a formula further in is written in base 64 instead. The text must come from Text.
func Cell(text string) string {
	if strings.ContainsAny(text, ";\t\r\n") && innerFormula.MatchString(text) {
		return encode(text)
	}
	if first, _ := utf8.DecodeRuneInString(text); unicode.IsSpace(first) || strings.ContainsRune(formulaStarts+"'", first) {
		return "'" + text
	}
	return text
}
