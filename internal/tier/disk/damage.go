package disk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// ReadCopy fills and returns buffer, which the caller must not reuse after an error. Without acceptsDamage, it
// refuses to read a damaged copy, so that the caller fails over to another one.
func (d *Directory) ReadCopy(id model.CopyID, offset int64, buffer []byte, acceptsDamage bool) ([]byte, error) {
	if _, isDamaged := d.damagedCopies.Load(id); isDamaged && !acceptsDamage {
		return nil, model.Errorf(model.CodeCorrupt, "copy=%d is damaged and awaits repair", id)
	}
	err := d.reads.run(int64(len(buffer)), func() error {
		startTime := time.Now()
		_, err := d.readRange(id, offset, buffer)
		if err != nil {
			d.copiesToVerify.Store(id, struct{}{})
		} else if d.OnRead != nil {
			d.OnRead(len(buffer), time.Since(startTime))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return buffer, nil
}

// VerifyCopy records in damagedCopies whether a copy has the expected contents.
func (d *Directory) VerifyCopy(expected Identity) error {
	_, err, _ := d.verifications.Do(fmt.Sprint(expected), func() (any, error) {
		err := d.verify(expected)
		if errors.Is(err, ErrStalled) {
			return nil, err
		}
		if err == nil {
			d.damagedCopies.Delete(expected.Copy)
		} else if _, wasDamaged := d.damagedCopies.LoadOrStore(expected.Copy, struct{}{}); !wasDamaged {
			d.copiesToVerify.Store(expected.Copy, struct{}{})
		}
		return nil, err
	})
	return err
}

// ListDamagedCopies returns the copies that have failed their last verification.
func (d *Directory) ListDamagedCopies() []model.CopyID { return listKeys(&d.damagedCopies) }

// ListCopiesToVerify returns the copies that have failed a read or a verification since their last ClearDamage.
func (d *Directory) ListCopiesToVerify() []model.CopyID { return listKeys(&d.copiesToVerify) }

// ClearDamage records that a copy is intact, or no longer in use.
func (d *Directory) ClearDamage(id model.CopyID) {
	d.damagedCopies.Delete(id)
	d.copiesToVerify.Delete(id)
}

func listKeys(set *sync.Map) (ids []model.CopyID) {
	for id := range set.Range {
		ids = append(ids, id.(model.CopyID))
	}
	return ids
}
