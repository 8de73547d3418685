package segment

import (
	"cmp"
	"slices"
	"sort"
)

// AllServices is the service of a Region, or of a read, that includes every service. No service has this name.
const AllServices = ""

// Region is a set of cells of one partition.
type Region struct {
	Tenant  string  `cbor:"1,keyasint"`
	Service string  `cbor:"2,keyasint"`
	Layers  Layers  `cbor:"3,keyasint"`
	Times   TimeSet `cbor:"4,keyasint"`
}

// Regions is sorted by tenant and service, and the elements with the same ones have disjoint layers. It and its
// elements are immutable.
type Regions []*Region

// SelectTenant returns the regions of tenant.
func (r Regions) SelectTenant(tenant string) Regions {
	r = r[sort.Search(len(r), func(index int) bool { return r[index].Tenant >= tenant }):]
	return r[:sort.Search(len(r), func(index int) bool { return r[index].Tenant > tenant })]
}

// findService returns the indexes [first, end) of the regions with exactly tenant and service.
func (r Regions) findService(tenant, service string) (first, end int) {
	first = sort.Search(len(r), func(index int) bool {
		return cmp.Or(cmp.Compare(r[index].Tenant, tenant), cmp.Compare(r[index].Service, service)) >= 0
	})
	for end = first; end < len(r) && r[end].Tenant == tenant && r[end].Service == service; {
		end++
	}
	return first, end
}

// GetTimes returns the times of the regions that include a layer of service.
func (r Regions) GetTimes(tenant, service string, layer Layer) (times TimeSet) {
	if service != AllServices {
		times = r.GetTimes(tenant, AllServices, layer)
	}
	first, end := r.findService(tenant, service)
	for _, region := range r[first:end] {
		if region.Layers.Has(layer) {
			return times.Union(region.Times)
		}
	}
	return times
}

// Add returns the union of r and addedRegions.
func (r Regions) Add(addedRegions ...*Region) Regions {
	for _, region := range addedRegions {
		r = r.update(region, region.Service, TimeSet.Union)
	}
	return r
}

// AddSuperset is Add, but bounds the size of the result by including further times.
func (r Regions) AddSuperset(addedRegions ...*Region) Regions {
	for _, region := range addedRegions {
		r = r.update(region, region.Service, func(left, right TimeSet) TimeSet { return left.Union(right).Simplify() })
	}
	return r
}

// Remove returns r without removedRegion. A region of AllServices is unchanged by the removal of one service.
func (r Regions) Remove(removedRegion *Region) Regions {
	for _, region := range r.SelectTenant(removedRegion.Tenant) {
		isSelected := removedRegion.Service == AllServices || removedRegion.Service == region.Service
		if isSelected && region.Layers&removedRegion.Layers != 0 {
			r = r.update(removedRegion, region.Service, TimeSet.Subtract)
		}
	}
	return r
}

// update combines the times of service with those of operand, in the tenant and the layers of operand.
func (r Regions) update(operand *Region, service string, combine func(storedSet, operand TimeSet) TimeSet) Regions {
	var updatedRegions Regions
	addRegion := func(layers Layers, times TimeSet) {
		index := slices.IndexFunc(updatedRegions, func(region *Region) bool {
			return slices.Equal(region.Times, times)
		})
		if index >= 0 {
			updatedRegions[index].Layers |= layers
		} else if layers != 0 && len(times) > 0 {
			updatedRegions = append(updatedRegions, &Region{operand.Tenant, service, layers, times})
		}
	}
	first, end := r.findService(operand.Tenant, service)
	newLayers := operand.Layers
	for _, region := range r[first:end] {
		addRegion(region.Layers&^operand.Layers, region.Times)
		addRegion(region.Layers&operand.Layers, combine(region.Times, operand.Times))
		newLayers &^= region.Layers
	}
	addRegion(newLayers, combine(nil, operand.Times))
	return slices.Concat(r[:first], updatedRegions, r[end:])
}
