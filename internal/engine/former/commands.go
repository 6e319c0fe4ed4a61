package former

import (
	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// Package command also exports the insides of a command, which only the engine may use. These are its names that all other packages may.

// The types of commands and replies.
type (
	Command = command.Command
	Cost    = command.Cost
	Need    = command.Need
	Spec    = command.Spec
	Login   = command.Login
	Reply   = command.Reply
	Kind    = command.Kind
)

// The types of the packages below that stand in the engine's own signatures.
type (
	Time     = logclock.Time
	Times    = logclock.Times
	Skew     = logclock.Skew
	Uptime   = logclock.Uptime
	Entry    = logentry.Entry
	Effect   = logentry.Effect
	View     = schema.View
	Records  = schema.Records
	StreamID = schema.StreamID
	Owner    = schema.Owner
)

// Limits and prices.
const (
	MaxNameBytes     = command.MaxNameBytes
	MaxValueBytes    = command.MaxValueBytes
	MaxWeight        = command.MaxWeight
	MaxBytes         = command.MaxBytes
	MaxLogBytes      = command.MaxLogBytes
	MaxBatchCommands = command.MaxBatchCommands
	MaxScriptBytes   = command.MaxScriptBytes
	MaxScriptWork    = command.MaxScriptWork
	MaxScriptDepth   = command.MaxScriptDepth
	CommandCost      = command.CommandCost
	NameCost         = command.NameCost
)

// The namespaces of stored keys.
const (
	NamespaceKey     = command.NamespaceKey
	NamespaceAccount = command.NamespaceAccount
	NamespaceID      = command.NamespaceID
	NamespaceStream  = command.NamespaceStream
	NamespaceReplies = command.NamespaceReplies
	NamespaceLayout  = command.NamespaceLayout
	NamespaceOpening = command.NamespaceOpening
	NamespaceRefunds = command.NamespaceRefunds
	NamespaceRepaid  = command.NamespaceRepaid
	NamespaceEnded   = command.NamespaceEnded
	NamespaceWaiting = command.NamespaceWaiting
)

// The kinds of reply.
const (
	KindNil      = command.KindNil
	KindNilArray = command.KindNilArray
	KindInteger  = command.KindInteger
	KindStatus   = command.KindStatus
	KindError    = command.KindError
	KindBulk     = command.KindBulk
	KindArray    = command.KindArray
	KindMap      = command.KindMap
	KindDeferred = command.KindDeferred
	KindParked   = command.KindParked
)

// Replies and errors that several packages give.
var (
	OK            = command.OK
	ReplyTooLarge = command.ReplyTooLarge
	ErrTooHeavy   = command.ErrTooHeavy
	ErrTooLarge   = command.ErrTooLarge
	ErrTooCostly  = command.ErrTooCostly
)

// Constant is [command.Constant].
func Constant(reply Reply) Command { return command.Constant(reply) }

// FitsConstant is [command.FitsConstant].
func FitsConstant(reply *Reply) bool { return command.FitsConstant(reply) }

// ReadCommand is [command.ReadCommand].
func ReadCommand(r *codec.Reader) Command { return command.ReadCommand(r) }

// ReadCommands is [command.ReadCommands].
func ReadCommands(r *codec.Reader) []Command { return command.ReadCommands(r) }

// Specs is [command.Specs].
func Specs() []Spec { return command.Specs() }

// Parse is [command.Parse].
func Parse(args [][]byte) (Command, error) { return command.Parse(args) }

// FitsArity is [command.FitsArity].
func FitsArity(count, arity int) bool { return command.FitsArity(count, arity) }

// WrongArity is [command.WrongArity].
func WrongArity(name string) error { return command.WrongArity(name) }

// SelectDatabase is [command.SelectDatabase].
func SelectDatabase(number []byte) Reply { return command.SelectDatabase(number) }

// NewLogin is [command.NewLogin].
func NewLogin(user string, payments bool) Login { return command.NewLogin(user, payments) }

// MayNotRead is [command.MayNotRead].
func MayNotRead(account []byte) Reply { return command.MayNotRead(account) }

// Nil is [command.Nil].
func Nil() Reply { return command.Nil() }

// Integer is [command.Integer].
func Integer(n int64) Reply { return command.Integer(n) }

// Status is [command.Status].
func Status(text string) Reply { return command.Status(text) }

// Error is [command.Error].
func Error(text string) Reply { return command.Error(text) }

// Bulk is [command.Bulk].
func Bulk(value []byte) Reply { return command.Bulk(value) }

// Array is [command.Array].
func Array(items ...Reply) Reply { return command.Array(items...) }

// Map is [command.Map].
func Map(pairs ...Reply) Reply { return command.Map(pairs...) }

// Boolean is [command.Boolean].
func Boolean(yes bool) Reply { return command.Boolean(yes) }

// AppendReplies is [command.AppendReplies].
func AppendReplies(b []byte, replies []Reply) []byte { return command.AppendReplies(b, replies) }

// ReadReplies is [command.ReadReplies].
func ReadReplies(r *codec.Reader) []Reply { return command.ReadReplies(r) }

// NeedsFormat is [command.NeedsFormat].
func NeedsFormat(name string, v format.Version) Reply { return command.NeedsFormat(name, v) }

// ErrPastAccount is [command.ErrPastAccount].
var ErrPastAccount = command.ErrPastAccount
