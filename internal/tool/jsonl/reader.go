package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// MaxLineBytes limits a line. It holds the largest document with every byte escaped.
const MaxLineBytes = 1 << 20

// Reader streams the documents of a plain or gzip-compressed file. It accepts a byte order mark,
// CRLF and blank lines. Each error names its line.
type Reader struct {
	schema     *schema.Schema
	importer   *write.Account
	scanner    *bufio.Scanner
	lineNumber int
	digest     hash.Hash
	isAmended  atomic.Bool
}

// NewReader returns a reader of input. importer, unless nil, is the importing account, with only the
// key that signs. A record of that account is amended so that the key remains that of an unrestricted
// admin, and so that an existing recovery key stays: an export of another cluster would otherwise lock
// out the operator who imports it.
func NewReader(input io.Reader, current *schema.Schema, importer *write.Account) (*Reader, error) {
	buffered := bufio.NewReaderSize(input, 1<<16)
	magic, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	input = buffered
	if string(magic) == "\x1f\x8b" {
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	scanner := bufio.NewScanner(strictjson.NewTextReader(input))
	scanner.Buffer(nil, MaxLineBytes+len("\r\n"))
	return &Reader{schema: current, importer: importer, scanner: scanner, digest: sha256.New()}, nil
}

// GetSchema returns the schema of the documents.
func (r *Reader) GetSchema() *schema.Schema { return r.schema }

// LineNumber returns the number of the last line that was read, counted from 1.
func (r *Reader) LineNumber() int { return r.lineNumber }

// GetDigest returns a hash of the lines that were read, without their line endings.
func (r *Reader) GetDigest() []byte { return r.digest.Sum(nil) }

// HasAmendedImporter reports whether a record of the importer's account was changed; see NewReader.
func (r *Reader) HasAmendedImporter() bool { return r.isAmended.Load() }

// SkipLine reads one line without parsing it. It returns io.EOF at the end of the input.
func (r *Reader) SkipLine() error {
	if r.scanner.Scan() {
		r.lineNumber++
		r.digest.Write(r.scanner.Bytes())
		r.digest.Write([]byte{'\n'})
		return nil
	}
	switch err := r.scanner.Err(); {
	case err == nil:
		return io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d: it exceeds %d bytes; expected one JSON object on each line", r.lineNumber+1, MaxLineBytes)
	default:
		return fmt.Errorf("line %d: %w", r.lineNumber+1, err)
	}
}

// Read returns the next document, or io.EOF at the end of the input.
func (r *Reader) Read() (schema.Document, error) {
	next, err := r.readLine()
	if err != nil {
		return schema.Document{}, err
	}
	return r.parseDocument(next)
}

// line is a line of the input that is not blank.
type line struct {
	text   []byte
	number int
	// readErr, such as that of a truncated gzip file, explains a partial last line.
	readErr error
}

// readLine returns the next line, whose text is valid until the next call.
func (r *Reader) readLine() (line, error) {
	for {
		if err := r.SkipLine(); err != nil {
			return line{}, err
		}
		// Concatenated files have a byte order mark on later lines too.
		if text := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))); len(text) > 0 {
			return line{text, r.lineNumber, r.scanner.Err()}, nil
		}
	}
}

// parseDocument is safe for concurrent use.
func (r *Reader) parseDocument(source line) (schema.Document, error) {
	document, err := ParseLine(r.schema, source.text)
	if err == nil && document.Collection == schema.AccountsName {
		document, err = r.checkAccount(document)
	} else if err == nil && document.Collection == schema.TombstonesName {
		_, err = write.FindTombstoneSource(r.schema, document.Key)
	}
	if err != nil {
		return schema.Document{}, fmt.Errorf("line %d: %w", source.number, cmp.Or(source.readErr, err))
	}
	return document, nil
}

// checkAccount validates an account, and returns it in the encoding that a block would store.
func (r *Reader) checkAccount(document schema.Document) (schema.Document, error) {
	account, err := write.DecodeAccount(r.schema, document.Key, document.Body)
	if err == nil {
		err = account.Validate()
	}
	if err != nil {
		return document, err
	}
	if limit := r.schema.Accounts.Fields[schema.AccountWriteLimit].ReadBodyValue(document.Body).Int(); limit > write.MaxWriteLimit {
		return document, fmt.Errorf(`field "write_limit": value is %d, expected at most %d`, limit, write.MaxWriteLimit)
	}
	if document = account.Encode(r.schema); r.importer == nil || account.Owner != r.importer.Owner {
		return document, nil
	}
	account.Keys, account.Roles = appendMissing(account.Keys, r.importer.Keys[0]), appendMissing(account.Roles, write.RoleAdmin)
	account.RecoveryKey = cmp.Or(r.importer.RecoveryKey, account.RecoveryKey)
	account.Suspended, account.WriteLimit, account.Deletion = false, 0, ""
	if err := account.Validate(); err != nil {
		return document, fmt.Errorf("the importing key and the admin role cannot be added; edit this record, or import with another account: %w", err)
	}
	amended := account.Encode(r.schema)
	if !bytes.Equal(amended.Body, document.Body) {
		r.isAmended.Store(true)
	}
	return amended, nil
}

func appendMissing[T comparable](elements []T, added T) []T {
	if slices.Contains(elements, added) {
		return elements
	}
	return append(elements, added)
}
