package objsim

import (
	"cmp"
	"crypto/md5"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// The subdirectories of a bucket, and the directory of incomplete uploads (not a valid bucket name).
const (
	liveDirectory    = "live"
	deletedDirectory = "deleted"
	uploadDirectory  = "_uploads"
)

// diskBackend stores each object as one file: its contents followed by their MD5 digest. The modification time of the
// file is the time of the write or, under deletedDirectory, of the delete, so inconsistency survives a restart.
type diskBackend struct {
	directory          string
	getVisibilityDelay func() time.Duration
}

func openDiskBackend(directory string, getVisibilityDelay func() time.Duration) (*diskBackend, error) {
	uploads := filepath.Join(directory, uploadDirectory)
	if err := os.RemoveAll(uploads); err != nil {
		return nil, err
	}
	return &diskBackend{directory: directory, getVisibilityDelay: getVisibilityDelay}, os.MkdirAll(uploads, 0o750)
}

// getPath returns the file of an object. The prefix keeps the keys "." and ".." inside the directory.
func (b *diskBackend) getPath(bucket, subdirectory, key string) string {
	return filepath.Join(b.directory, bucket, subdirectory, "_"+url.PathEscape(key))
}

// hasSettled reports whether one request observes a change made at changeTime: never in the first half of the
// visibility delay, then at random with a rising probability, and always after the delay.
func (b *diskBackend) hasSettled(changeTime time.Time) bool {
	delay := b.getVisibilityDelay()
	return delay <= 0 || time.Since(changeTime) >= delay/2+rand.N(delay/2+1)
}

// isListingCurrent reports whether listings show a change made at changeTime.
func (b *diskBackend) isListingCurrent(changeTime time.Time) bool {
	delay := b.getVisibilityDelay()
	return delay <= 0 || time.Since(changeTime) >= 2*delay
}

// openVisibleFile opens a live object whose write has settled, or a deleted object whose delete has not.
func (b *diskBackend) openVisibleFile(bucket, key string) (*os.File, fs.FileInfo, error) {
	for _, subdirectory := range []string{liveDirectory, deletedDirectory} {
		file, err := os.Open(b.getPath(bucket, subdirectory, key))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		info, err := file.Stat()
		if err == nil && b.hasSettled(info.ModTime()) == (subdirectory == liveDirectory) {
			return file, info, nil
		}
		err = errors.Join(err, file.Close())
		if err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, gofakes3.KeyNotFound(key)
}

// objectBody is a byte range of a file, starting at the file's offset.
type objectBody struct {
	file   *os.File
	reader io.Reader
}

func (b *objectBody) Read(buffer []byte) (int, error) { return b.reader.Read(buffer) }
func (b *objectBody) Close() error                    { return b.file.Close() }

func (b *diskBackend) GetObject(
	bucket, key string, request *gofakes3.ObjectRangeRequest,
) (_ *gofakes3.Object, err error) {
	file, info, err := b.openVisibleFile(bucket, key)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close()
		}
	}()
	object := &gofakes3.Object{
		Name:     key,
		Size:     info.Size() - md5.Size,
		Hash:     make([]byte, md5.Size),
		Metadata: map[string]string{"Last-Modified": info.ModTime().UTC().Format(http.TimeFormat)},
	}
	if _, err := file.ReadAt(object.Hash, object.Size); err != nil {
		return nil, err
	}
	object.Range, err = request.Range(object.Size)
	if err != nil {
		return nil, err
	}
	length := object.Size
	if object.Range != nil {
		length = object.Range.Length
		if _, err := file.Seek(object.Range.Start, io.SeekStart); err != nil {
			return nil, err
		}
	}
	object.Contents = &objectBody{file: file, reader: io.LimitReader(file, length)}
	return object, nil
}

func (b *diskBackend) HeadObject(bucket, key string) (*gofakes3.Object, error) {
	return b.GetObject(bucket, key, nil)
}

func (b *diskBackend) PutObject(bucket, key string, _ map[string]string, input io.Reader, size int64,
	conditions *gofakes3.PutConditions,
) (result gofakes3.PutObjectResult, err error) {
	if conditions != nil && (conditions.IfMatch != nil || *conditions.IfNoneMatch != "*") {
		return result, gofakes3.ErrNotImplemented
	}
	file, err := os.CreateTemp(filepath.Join(b.directory, uploadDirectory), "")
	if err != nil {
		return result, err
	}
	defer func() {
		err = cmp.Or(err, file.Close()) // gofakes3 finds no status for a wrapped error.
		if err != nil {
			_ = os.Remove(file.Name())
		}
	}()
	// For a plain PUT, gofakes3 passes a reader that computes the digest already.
	digest, isHashing := input.(interface{ Sum([]byte) []byte })
	if !isHashing {
		hash := md5.New()
		digest, input = hash, io.TeeReader(input, hash)
	}
	writtenBytes, err := io.CopyBuffer(struct{ io.Writer }{file}, input, make([]byte, min(size+1, transferChunkBytes)))
	if err != nil {
		return result, err
	}
	if writtenBytes != size {
		return result, gofakes3.ErrIncompleteBody
	}
	if _, err := file.Write(digest.Sum(nil)); err != nil {
		return result, err
	}
	// hasSettled compares the time with time.Now, which is not the kernel's clock in virtual time.
	if err := errors.Join(os.Chtimes(file.Name(), time.Time{}, time.Now()), file.Sync()); err != nil {
		return result, err
	}
	if conditions == nil {
		err = os.Rename(file.Name(), b.getPath(bucket, liveDirectory, key))
	} else if err = os.Link(file.Name(), b.getPath(bucket, liveDirectory, key)); errors.Is(err, fs.ErrExist) {
		err = gofakes3.ErrPreconditionFailed
	} else if err == nil {
		err = os.Remove(file.Name())
	}
	if err != nil {
		return result, err
	}
	// On journaling file systems, a second fsync of the file also commits its rename.
	return result, file.Sync()
}

func (b *diskBackend) DeleteObject(bucket, key string) (result gofakes3.ObjectDeleteResult, err error) {
	livePath, deletedPath := b.getPath(bucket, liveDirectory, key), b.getPath(bucket, deletedDirectory, key)
	if b.getVisibilityDelay() <= 0 {
		err = os.Remove(livePath)
	} else {
		err = os.Rename(livePath, deletedPath)
		if err == nil {
			err = os.Chtimes(deletedPath, time.Time{}, time.Now())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	}
	return result, err
}

func (b *diskBackend) DeleteMulti(bucket string, keys ...string) (result gofakes3.MultiDeleteResult, err error) {
	for _, key := range keys {
		if _, err := b.DeleteObject(bucket, key); err != nil {
			result.Error = append(result.Error, gofakes3.ErrorResultFromError(err))
		} else {
			result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
		}
	}
	return result, nil
}

// removeSettledDeletes frees the files of deleted objects that no request can observe any more.
func (b *diskBackend) removeSettledDeletes() {
	buckets, _ := b.ListBuckets()
	for _, bucket := range buckets {
		contents, _ := b.listContents(bucket.Name, deletedDirectory, "", true)
		for _, content := range contents {
			_ = os.Remove(b.getPath(bucket.Name, deletedDirectory, content.Key))
		}
	}
}

// listContents returns the objects with keyPrefix in a subdirectory for which isListingCurrent equals expectedCurrent.
func (b *diskBackend) listContents(
	bucket, subdirectory, keyPrefix string, expectedCurrent bool,
) ([]*gofakes3.Content, error) {
	entries, err := os.ReadDir(filepath.Join(b.directory, bucket, subdirectory))
	var contents []*gofakes3.Content
	for _, entry := range entries {
		key, keyErr := url.PathUnescape(entry.Name()[1:])
		if keyErr != nil || !strings.HasPrefix(key, keyPrefix) {
			continue
		}
		if info, infoErr := entry.Info(); infoErr == nil && b.isListingCurrent(info.ModTime()) == expectedCurrent {
			contents = append(contents, &gofakes3.Content{
				Key: key, Size: info.Size() - md5.Size, LastModified: gofakes3.NewContentTime(info.ModTime()),
			})
		}
	}
	return contents, err
}

func (b *diskBackend) ListBucket(
	bucket string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage,
) (*gofakes3.ObjectList, error) {
	if prefix == nil {
		prefix = &gofakes3.Prefix{}
	}
	live, liveErr := b.listContents(bucket, liveDirectory, prefix.Prefix, true)
	deletedContents, deletedErr := b.listContents(bucket, deletedDirectory, prefix.Prefix, false)
	if err := errors.Join(liveErr, deletedErr); err != nil {
		return nil, err
	}
	contents := slices.Concat(live, deletedContents)
	slices.SortFunc(contents, func(left, right *gofakes3.Content) int { return strings.Compare(left.Key, right.Key) })
	list := gofakes3.NewObjectList()
	var match gofakes3.PrefixMatch
	for _, content := range contents {
		switch {
		case content.Key <= page.Marker || !prefix.Match(content.Key, &match):
		case match.CommonPrefix:
			list.AddPrefix(match.MatchedPart)
		case page.MaxKeys > 0 && int64(len(list.Contents)) == page.MaxKeys:
			list.IsTruncated, list.NextMarker = true, list.Contents[page.MaxKeys-1].Key
			return list, nil
		default:
			list.Add(content)
		}
	}
	return list, nil
}

func (b *diskBackend) ListBuckets() ([]gofakes3.BucketInfo, error) {
	entries, err := os.ReadDir(b.directory)
	var buckets []gofakes3.BucketInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.IsDir() && entry.Name() != uploadDirectory {
			buckets = append(buckets, gofakes3.BucketInfo{
				Name: entry.Name(), CreationDate: gofakes3.NewContentTime(info.ModTime()),
			})
		}
	}
	return buckets, err
}

func (b *diskBackend) CreateBucket(bucket string) error {
	if err := gofakes3.ValidateBucketName(bucket); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Join(b.directory, bucket, deletedDirectory), 0o750),
		os.MkdirAll(filepath.Join(b.directory, bucket, liveDirectory), 0o750))
}

func (b *diskBackend) BucketExists(bucket string) (bool, error) {
	if err := gofakes3.ValidateBucketName(bucket); err != nil {
		return false, err
	}
	_, err := os.Stat(filepath.Join(b.directory, bucket, liveDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (b *diskBackend) DeleteBucket(string) error      { return gofakes3.ErrNotImplemented }
func (b *diskBackend) ForceDeleteBucket(string) error { return gofakes3.ErrNotImplemented }

func (b *diskBackend) CopyObject(
	sourceBucket, sourceKey, bucket, key string, metadata map[string]string,
) (gofakes3.CopyObjectResult, error) {
	if err := gofakes3.ValidateBucketName(sourceBucket); err != nil {
		return gofakes3.CopyObjectResult{}, err
	}
	return gofakes3.CopyObject(b, sourceBucket, sourceKey, bucket, key, metadata)
}
