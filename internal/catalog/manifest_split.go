package catalog

import "github.com/epochstore/epochstore/internal/model"

// SplitManifestCommand replaces the entry of a live manifest file by those of files that together list the same parts.
type SplitManifestCommand struct {
	Input   model.PartID
	Outputs []Part
}

func (c *contents) splitManifest(command *SplitManifestCommand) error {
	inputs, err := c.getLiveParts([]model.PartID{command.Input})
	if err != nil {
		return err
	}
	input, listed := &inputs[0], TierUsage{}
	for _, output := range command.Outputs {
		listed.Bytes, listed.Files = listed.Bytes+output.Listed.Bytes, listed.Files+output.Listed.Files
	}
	if input.Kind != Manifest || listed != input.Listed || countRows(command.Outputs...) != countRows(*input) {
		return model.Errorf(model.CodeInvalidArgument, "the outputs list %+v, but part=%d is no manifest file of those",
			listed, input.ID)
	}
	if err := c.validateOutputs(command.Outputs...); err != nil {
		return err
	}
	c.parts.remove(input)
	for _, location := range input.Locations {
		c.markCopyObsolete(location, nil) // The listed parts stay.
	}
	for _, output := range command.Outputs {
		output.Visibility, output.LastAbsence = input.Visibility, input.LastAbsence
		c.addPart(output, Manifest, input.BeginEpoch)
	}
	return nil
}
