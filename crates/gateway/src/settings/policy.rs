//! The bucket policies that we understand: those that let anyone read files, or list them.
//!
//! A policy with anything more in it is refused whole. To ignore a `Condition` or a `Deny` would
//! open more than its author meant to.

use serde::{Deserialize, Serialize};

/// S3's limit.
const MAX_POLICY_BYTES: usize = 20 << 10;
const VERSIONS: [&str; 2] = ["2012-10-17", "2008-10-17"];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Policy {
    /// As its author wrote it.
    text: String,
    readable: Vec<Keys>,
    is_listable: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Keys {
    Exactly(String),
    StartingWith(String),
}

/// Why a policy is refused.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PolicyError {
    #[error("a policy is at most {MAX_POLICY_BYTES} bytes")]
    TooLong,
    #[error("this is not a policy that the gateway understands: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("a policy's Version is {}", VERSIONS[0])]
    Version,
    #[error("a policy needs a statement, and each statement needs an action and a resource")]
    Empty,
    #[error("the only Effect is Allow")]
    Effect,
    #[error(r#"the only Principal is "*"; to let one person in, ask for an access key"#)]
    Principal,
    #[error("{0} cannot be granted: only s3:GetObject, s3:ListBucket and s3:GetBucketLocation can")]
    Action(String),
    #[error("{0} is not this bucket, a key in it, or a prefix in it followed by one *")]
    Resource(String),
    #[error("{0} does not apply to any resource in its statement")]
    Mismatch(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Document {
    version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: Statements,
}

/// One statement or a list. It is not `untagged`, which would hide what is wrong with a statement.
struct Statements(Vec<Statement>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Statement {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: String,
    principal: serde_json::Value,
    action: Strings,
    resource: Strings,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
enum Strings {
    One(String),
    Many(Vec<String>),
}

impl Policy {
    pub(crate) fn parse(text: &str, bucket: &str) -> Result<Self, PolicyError> {
        if text.len() > MAX_POLICY_BYTES {
            return Err(PolicyError::TooLong);
        }
        let Document { version, statement: Statements(statements), .. } =
            serde_json::from_str(text)?;
        if version.is_some_and(|version| !VERSIONS.contains(&version.as_str())) {
            return Err(PolicyError::Version);
        }
        if statements.is_empty() {
            return Err(PolicyError::Empty);
        }
        let mut policy = Self { text: text.into(), readable: Vec::new(), is_listable: false };
        statements.iter().try_for_each(|statement| policy.add(statement, bucket))?;
        Ok(policy)
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    pub(super) fn lets_read(&self, key: &str) -> bool {
        self.readable.iter().any(|keys| match keys {
            Keys::Exactly(only) => key == only,
            Keys::StartingWith(prefix) => key.starts_with(prefix),
        })
    }

    pub(super) fn lets_list(&self) -> bool {
        self.is_listable
    }

    fn add(&mut self, statement: &Statement, bucket: &str) -> Result<(), PolicyError> {
        if statement.effect != "Allow" {
            return Err(PolicyError::Effect);
        }
        let anyone = [r#""*""#, r#"{"AWS":"*"}"#, r#"{"AWS":["*"]}"#];
        if !anyone.contains(&statement.principal.to_string().as_str()) {
            return Err(PolicyError::Principal);
        }
        let (actions, resources) = (statement.action.all(), statement.resource.all());
        if actions.is_empty() || resources.is_empty() {
            return Err(PolicyError::Empty);
        }
        let resources = resources.iter().map(|resource| parse_resource(resource, bucket));
        let resources: Vec<_> = resources.collect::<Result<_, _>>()?;
        let names_bucket = resources.contains(&None);
        let mut keys: Vec<_> = resources.into_iter().flatten().collect();
        let names_keys = !keys.is_empty();
        for action in actions {
            match action.to_ascii_lowercase().as_str() {
                "s3:getobject" if names_keys => self.readable.append(&mut keys),
                "s3:listbucket" if names_bucket => self.is_listable = true,
                // Every public bucket tells its location.
                "s3:getbucketlocation" if names_bucket => {}
                "s3:getobject" | "s3:listbucket" | "s3:getbucketlocation" => {
                    return Err(PolicyError::Mismatch(action.clone()));
                }
                _ => return Err(PolicyError::Action(action.clone())),
            }
        }
        Ok(())
    }
}

/// Returns `None` for the bucket itself.
fn parse_resource(resource: &str, bucket: &str) -> Result<Option<Keys>, PolicyError> {
    let refusal = || PolicyError::Resource(resource.into());
    let rest = resource.strip_prefix("arn:aws:s3:::").and_then(|path| path.strip_prefix(bucket));
    let pattern = match rest.ok_or_else(refusal)? {
        "" => return Ok(None),
        rest => rest.strip_prefix('/').filter(|it| !it.is_empty()).ok_or_else(refusal)?,
    };
    let prefix = pattern.strip_suffix('*');
    let literal = prefix.unwrap_or(pattern);
    if literal.contains(['*', '?']) || literal.contains("${") {
        return Err(refusal());
    }
    let keys = if prefix.is_some() { Keys::StartingWith } else { Keys::Exactly };
    Ok(Some(keys(literal.into())))
}

impl Strings {
    fn all(&self) -> &[String] {
        match self {
            Self::One(one) => std::slice::from_ref(one),
            Self::Many(many) => many,
        }
    }
}

impl<'de> Deserialize<'de> for Statements {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
        use serde::de::{MapAccess, SeqAccess, Visitor};

        struct OneOrMany;
        impl<'de> Visitor<'de> for OneOrMany {
            type Value = Vec<Statement>;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("a statement or a list of statements")
            }

            fn visit_map<A: MapAccess<'de>>(self, one: A) -> Result<Self::Value, A::Error> {
                Ok(vec![Statement::deserialize(MapAccessDeserializer::new(one))?])
            }

            fn visit_seq<A: SeqAccess<'de>>(self, many: A) -> Result<Self::Value, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(many))
            }
        }
        deserializer.deserialize_any(OneOrMany).map(Self)
    }
}
