package loadgen

import (
	"fmt"
	"strings"
)

var (
	entryServiceNames = strings.Fields(`api-gateway checkout mobile-backend merchant-portal pos-gateway partner-api
		hosted-page payment-links`)
	internalServiceNames = strings.Fields(`payment-orchestrator upi-switch card-authorization authentication risk-engine
		ledger wallet merchant-profile tokenization payment-routing refund netbanking fraud-scoring pricing
		currency-exchange payout settlement mandate customer-profile kyc three-d-secure bank-connector webhook
		notification invoice subscription dispute reconciliation transaction-limits offers tax card-vault bin-lookup
		audit reporting sms-dispatch feature-flags key-management escrow installments loyalty sanctions-screening
		device-trust fee-engine statement treasury chargeback onboarding consent address-check`)
	thirdPartyNames = strings.Fields(`card-scheme-gateway national-switch sms-provider identity-bureau credit-bureau
		acquirer-host rates-feed email-relay issuer-directory`)
	entityNames = strings.Fields(`payment order transaction account merchant card token refund mandate payout invoice
		balance session customer settlement dispute quote transfer beneficiary voucher`)
	actionNames = strings.Fields(`get create validate authorize capture update list cancel verify reserve confirm
		release evaluate submit`)
	errorTypes = strings.Fields(`DeadlineExceeded ConnectionReset UpstreamUnavailable LockTimeout InternalError
		SerializationFailure`)
)

const (
	requestAttributeCount = 4
	merchantCount         = 5000
)

// requestAttribute is a property of a request that every server span of its trace carries.
type requestAttribute struct {
	key          string
	values       []string
	distribution distribution
}

// vocabulary is the names that vary with the fleet's seed.
type vocabulary struct {
	company           string
	hostPrefix        string
	region            string
	metricConvention  int // Indexes metricDefinition.names.
	requestAttributes [requestAttributeCount]requestAttribute
}

func newVocabulary(r *random) *vocabulary {
	merchants := make([]string, merchantCount)
	for index := range merchants {
		merchants[index] = fmt.Sprintf("m_%08x", r.Uint32())
	}
	newAttribute := func(keys string, values []string) requestAttribute {
		return requestAttribute{
			key: drawElement(r, strings.Fields(keys)), values: drawPermutation(r, values),
			distribution: newZipfDistribution(len(values), 1.1),
		}
	}
	return &vocabulary{
		company:          drawElement(r, []string{"kaveri", "paycore", "finstack"}),
		hostPrefix:       drawElement(r, []string{"host", "node", "vm", "app"}),
		region:           drawElement(r, []string{"ap-south-1", "ap-south-2", "eu-west-1", "us-east-2"}),
		metricConvention: r.IntN(metricConventionCount),
		requestAttributes: [...]requestAttribute{
			newAttribute("merchant.id seller.id app.merchant", merchants),
			newAttribute("payment.method payment.instrument",
				strings.Fields("upi credit_card debit_card netbanking wallet emi")),
			newAttribute("card.network card.scheme", strings.Fields("rupay visa mastercard amex diners")),
			newAttribute("client.platform app.channel", strings.Fields("android web ios pos server")),
		},
	}
}
