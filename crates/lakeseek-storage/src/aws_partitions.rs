//! The DNS domains of the AWS partitions.

const STANDARD_DOMAIN: &str = "amazonaws.com";
/// The prefix of a partition's region names, and its domain. GovCloud has the standard one.
const OTHER_PARTITIONS: [(&str, &str); 6] = [
    ("cn-", "amazonaws.com.cn"),
    ("eusc-", "amazonaws.eu"),
    ("us-iso-", "c2s.ic.gov"),
    ("us-isob-", "sc2s.sgov.gov"),
    ("eu-isoe-", "cloud.adc-e.uk"),
    ("us-isof-", "csp.hci.ic.gov"),
];

/// Returns the domain of the service endpoints in `region`.
pub fn get_aws_domain(region: &str) -> &'static str {
    let mut partitions = OTHER_PARTITIONS.into_iter();
    let partition = partitions.find(|(prefix, _)| region.starts_with(prefix));
    partition.map_or(STANDARD_DOMAIN, |(_, domain)| domain)
}

/// Returns true for `None`, which stands for the standard endpoint.
pub fn is_aws_endpoint(endpoint: Option<&url::Url>) -> bool {
    let other_domains = OTHER_PARTITIONS.map(|(_, domain)| domain);
    let domains = [&[STANDARD_DOMAIN][..], &other_domains].concat();
    crate::clients::is_cloud_endpoint(endpoint, &domains)
}

/// Returns `None` if the default endpoint of `object_store` serves `region`.
pub(crate) fn format_s3_endpoint(region: &str, uses_fips: bool) -> Option<String> {
    let (domain, suffix) = (get_aws_domain(region), if uses_fips { "-fips" } else { "" });
    (uses_fips || domain != STANDARD_DOMAIN)
        .then(|| format!("https://s3{suffix}.{region}.{domain}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_partition_has_an_endpoint_that_counts_as_aws() {
        for (region, uses_fips, expected) in [
            ("eu-north-1", false, None),
            (
                "us-gov-west-1",
                true,
                Some("s3-fips.us-gov-west-1.amazonaws.com"),
            ),
            ("cn-north-1", false, Some("s3.cn-north-1.amazonaws.com.cn")),
            (
                "eusc-de-east-1",
                false,
                Some("s3.eusc-de-east-1.amazonaws.eu"),
            ),
            (
                "us-isob-east-1",
                false,
                Some("s3.us-isob-east-1.sc2s.sgov.gov"),
            ),
        ] {
            let url =
                format_s3_endpoint(region, uses_fips).map(|it| it.parse::<url::Url>().unwrap());
            assert_eq!(url.as_ref().and_then(url::Url::host_str), expected);
            assert!(is_aws_endpoint(url.as_ref()), "{region}");
        }
        let other_store = "https://s3.amazonaws.eu.invalid".parse().unwrap();
        assert!(!is_aws_endpoint(Some(&other_store)));
    }
}
