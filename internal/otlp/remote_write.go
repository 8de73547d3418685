package otlp

import "github.com/epochstore/epochstore/internal/model"

type remoteWriteState struct{}

func (d *decoder) decodeRemoteWrite1([]byte) { d.fail(model.CodeUnavailable, "not implemented") }
func (d *decoder) decodeRemoteWrite2([]byte) { d.fail(model.CodeUnavailable, "not implemented") }
