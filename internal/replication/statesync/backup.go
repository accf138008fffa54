package statesync

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// A backup is backupMagic, the byte backupVersion, and then frames: the offer, the CRC-32 of that byte and the offer, and each chunk in
// order. A frame is its length as 4 big-endian bytes, and its content. The checksum is for the fields that no certificate
// covers. A restore uses none of them, but their damage shows that the medium is failing.
const (
	backupMagic = "proofjoin backup\n"
	// backupVersion increases with each rules version of the state, because an earlier
	// binary would restore trees that it does not maintain.
	backupVersion = 5
	// firstChecksumVersion is the first version with a checksum, and the only one whose checksum omits the version.
	firstChecksumVersion = 4
)

// WriteBackup writes the backup of retained to output. It calls renew before each chunk.
func WriteBackup(output io.Writer, retained Checkpoint, renew func() error) error {
	encodedOffer, err := retained.encodeOffer()
	if err != nil {
		return err
	}
	manifest, err := retained.View.Manifest()
	if err != nil {
		return err
	}
	requests, err := store.ListChunkRequests(retained.View.Root(), manifest)
	if err != nil {
		return err
	}
	if _, err := output.Write(append([]byte(backupMagic), backupVersion)); err != nil {
		return err
	}
	if err := writeFrame(output, encodedOffer); err != nil {
		return err
	}
	if err := writeFrame(output, computeChecksum(backupVersion, encodedOffer)); err != nil {
		return err
	}
	var chunk []byte
	for _, request := range requests {
		if err := renew(); err != nil {
			return err
		}
		if chunk, err = retained.View.AppendChunk(chunk[:0], request); err != nil {
			return err
		}
		if err := writeFrame(output, chunk); err != nil {
			return err
		}
	}
	return nil
}

func computeChecksum(version byte, encodedOffer []byte) []byte {
	var checksum uint32
	if version > firstChecksumVersion {
		checksum = crc32.ChecksumIEEE([]byte{version})
	}
	return binary.BigEndian.AppendUint32(nil, crc32.Update(checksum, crc32.IEEETable, encodedOffer))
}

// readOffer reads the frames before the first chunk.
func readOffer(input *bufio.Reader, version byte) ([]byte, error) {
	encodedOffer, err := readFrame(input)
	if err != nil {
		return nil, err
	}
	if version < firstChecksumVersion {
		// An error repeats at the first chunk.
		if length, _ := input.Peek(4); bytes.Equal(length, binary.BigEndian.AppendUint32(nil, crc32.Size)) {
			return nil, fmt.Errorf("the version is %d, expected at least %d, because a checksum follows", version, firstChecksumVersion)
		}
		return encodedOffer, nil
	}
	stored, err := readFrame(input)
	if actual := computeChecksum(version, encodedOffer); err == nil && !bytes.Equal(actual, stored) {
		return nil, fmt.Errorf("the checksum is %x, expected %.4x", actual, stored)
	}
	return encodedOffer, err
}

func writeFrame(output io.Writer, content []byte) error {
	if _, err := output.Write(binary.BigEndian.AppendUint32(nil, uint32(len(content)))); err != nil {
		return err
	}
	_, err := output.Write(content)
	return err
}

func readFrame(input io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > relay.MaxMessageBytes {
		return nil, fmt.Errorf("frame has %d bytes, expected at most %d", length, relay.MaxMessageBytes)
	}
	content := make([]byte, length)
	_, err := io.ReadFull(input, content)
	return content, err
}

// BackupReader reads a backup whose certificate has been verified.
type BackupReader struct {
	input io.Reader
	offer *offer
}

// NewBackupReader reads the start of a backup, and verifies its certificate from the chain genesis.
func NewBackupReader(source io.Reader, genesis *checkpoint.Chain) (*BackupReader, error) {
	input := bufio.NewReader(source)
	var prefix [len(backupMagic) + 1]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil || string(prefix[:len(backupMagic)]) != backupMagic {
		return nil, errors.Join(errors.New("the input is not a proofjoin backup"), err)
	}
	version := prefix[len(backupMagic)]
	if version == 0 || version > backupVersion {
		return nil, fmt.Errorf("backup format version is %d, but this binary reads versions 1 to %d", version, backupVersion)
	}
	encodedOffer, err := readOffer(input, version)
	if err != nil {
		return nil, fmt.Errorf("backup header: %w", err)
	}
	offered, err := verifyOffer(encodedOffer, genesis)
	if err != nil {
		return nil, fmt.Errorf("backup header: %w", err)
	}
	return &BackupReader{input, offered}, nil
}

// GetMetadata returns the verified metadata of the backup.
func (r *BackupReader) GetMetadata() *checkpoint.Metadata { return r.offer.metadata }

// Import verifies the rest of the backup, and writes it to a new store in directory.
func (r *BackupReader) Import(ctx context.Context, directory string) error {
	importer, err := r.offer.newImporter(directory, store.Options{Schema: state.NewSchemaEntry()})
	if err != nil {
		return err
	}
	defer importer.Close()
	if err := r.visitChunks(ctx, importer.AddChunk); err != nil {
		return err
	}
	if err := importer.Finish(r.offer.metadata.Encode()); err != nil {
		return err
	}
	return importer.Close()
}

// visitChunks calls visit concurrently for every chunk, and checks that the input ends after the last.
func (r *BackupReader) visitChunks(ctx context.Context, visit func(index int, chunk []byte) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	chunkCount := len(r.offer.chunkRequests)
	for index := 0; index < chunkCount && groupContext.Err() == nil; index++ {
		chunk, readErr := readFrame(r.input)
		group.Go(func() error {
			err := readErr
			if err == nil {
				err = visit(index, chunk)
			}
			if err != nil {
				return fmt.Errorf("backup chunk %d of %d: %w", index+1, chunkCount, err)
			}
			return nil
		})
		if readErr != nil {
			break
		}
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if _, err := io.ReadFull(r.input, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("the backup does not end after its last chunk"), err)
	}
	return nil
}
