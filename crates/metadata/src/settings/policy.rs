//! The bucket policies that we understand: those that let anyone list files, or read them, their
//! tags or their ACLs, perhaps only if they have certain tags.
//!
//! A policy with anything more in it is refused whole. To ignore another `Condition` or a `Deny`
//! would open more than its author meant to.

use std::collections::BTreeMap;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error as _, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::names::Tags;

/// S3's limit.
const MAX_POLICY_BYTES: usize = 20 << 10;
const VERSIONS: [&str; 2] = ["2012-10-17", "2008-10-17"];
const TAG_CONDITION: &str = "s3:ExistingObjectTag/";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// As its author wrote it.
    text: String,
    grants: Vec<Grant>,
    is_listable: bool,
}

/// What can be read of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aspect {
    Contents,
    Tags,
    Acl,
}

/// What one statement opens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Grant {
    aspects: Vec<Aspect>,
    keys: Vec<Keys>,
    /// A file must have each of these tags, with one of its values.
    tags: BTreeMap<String, Vec<String>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Keys {
    Exactly(String),
    StartingWith(String),
}

/// Why a policy is refused.
#[derive(Debug, thiserror::Error)]
pub enum PolicyError {
    #[error("a policy is at most {MAX_POLICY_BYTES} bytes")]
    TooLong,
    #[error("this is not a policy that the gateway understands: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("a policy, a statement and a condition are each a JSON object")]
    Unnamed,
    #[error("a policy's Version is {}", VERSIONS[0])]
    Version,
    #[error("a policy needs a statement, and each statement needs an action and a resource")]
    Empty,
    #[error("the only Effect is Allow")]
    Effect,
    #[error(r#"the only Principal is "*"; to let one person in, ask for an access key"#)]
    Principal,
    #[error(
        "{0} cannot be granted: only s3:GetObject, s3:GetObjectTagging, s3:GetObjectAcl, \
         s3:ListBucket and s3:GetBucketLocation can"
    )]
    Action(String),
    #[error("{0} is not this bucket, a key in it, or a prefix in it followed by one *")]
    Resource(String),
    #[error("{0} does not apply to any resource in its statement")]
    Mismatch(String),
    #[error("{0} cannot depend on a file's tags: give it a statement of its own")]
    Conditional(String),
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
    principal: Value,
    action: Strings,
    resource: Strings,
    #[serde(default)]
    condition: Condition,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Condition {
    #[serde(deserialize_with = "wanted_tags")]
    string_equals: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
enum Strings {
    One(String),
    Many(Vec<String>),
}

impl Policy {
    pub fn parse(text: &str, bucket: &str) -> Result<Self, PolicyError> {
        if text.len() > MAX_POLICY_BYTES {
            return Err(PolicyError::TooLong);
        }
        let Document { version, statement: Statements(statements), .. } =
            serde_json::from_str(text)?;
        if !has_named_fields(&serde_json::from_str(text)?) {
            return Err(PolicyError::Unnamed);
        }
        if version.is_some_and(|version| !VERSIONS.contains(&version.as_str())) {
            return Err(PolicyError::Version);
        }
        if statements.is_empty() {
            return Err(PolicyError::Empty);
        }
        let mut policy = Self { text: text.into(), grants: Vec::new(), is_listable: false };
        statements.iter().try_for_each(|statement| policy.add(statement, bucket))?;
        Ok(policy)
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub(super) fn lets_read(&self, aspect: Aspect, key: &str, tags: &Tags) -> bool {
        let has = |(tag, values): (_, &Vec<_>)| tags.get(tag).is_some_and(|it| values.contains(it));
        self.grants_of(aspect, key).any(|grant| grant.tags.iter().all(has))
    }

    /// Whether there are any tags with which a file of this name could be read.
    pub(super) fn may_let_read(&self, aspect: Aspect, key: &str) -> bool {
        self.grants_of(aspect, key).next().is_some()
    }

    fn grants_of(&self, aspect: Aspect, key: &str) -> impl Iterator<Item = &Grant> {
        let names = move |keys: &Keys| match keys {
            Keys::Exactly(only) => key == only,
            Keys::StartingWith(prefix) => key.starts_with(prefix),
        };
        self.grants
            .iter()
            .filter(move |it| it.aspects.contains(&aspect) && it.keys.iter().any(names))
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
        let keys = resources.into_iter().flatten().collect();
        let tags = statement.condition.string_equals.clone();
        let mut grant = Grant { aspects: Vec::new(), keys, tags };
        for action in actions {
            let aspect = match action.to_ascii_lowercase().as_str() {
                "s3:getobject" => Some(Aspect::Contents),
                "s3:getobjecttagging" => Some(Aspect::Tags),
                "s3:getobjectacl" => Some(Aspect::Acl),
                "s3:listbucket" => {
                    self.is_listable = true;
                    None
                }
                // Every public bucket tells its location.
                "s3:getbucketlocation" => None,
                _ => return Err(PolicyError::Action(action.clone())),
            };
            match aspect {
                Some(aspect) if !grant.keys.is_empty() => grant.aspects.push(aspect),
                None if !grant.tags.is_empty() => {
                    return Err(PolicyError::Conditional(action.clone()));
                }
                None if names_bucket => {}
                _ => return Err(PolicyError::Mismatch(action.clone())),
            }
        }
        self.grants.push(grant);
        Ok(())
    }
}

/// `serde` also takes a list for a struct, and gives its items to the fields in their order.
fn has_named_fields(document: &Value) -> bool {
    let statements = &document["Statement"];
    let statements = statements.as_array().map_or(std::slice::from_ref(statements), Vec::as_slice);
    statements.iter().all(|it| it.is_object() && !it["Condition"].is_array())
}

/// Reads the tags that a condition names. A plain map would keep only the last of two with one name.
fn wanted_tags<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, Vec<String>>, D::Error> {
    struct Wanted;
    impl<'de> Visitor<'de> for Wanted {
        type Value = BTreeMap<String, Vec<String>>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(f, "one or more different {TAG_CONDITION}NAME, each with its literal values")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let refusal = |found: &str| A::Error::invalid_value(Unexpected::Str(found), &self);
            let mut tags = BTreeMap::new();
            while let Some((name, values)) = entries.next_entry::<String, Strings>()? {
                let values = values.all().to_vec();
                let is_literal = !values.is_empty() && !values.iter().any(|it| it.contains("${"));
                let tag =
                    name.strip_prefix(TAG_CONDITION).filter(|it| is_literal && !it.is_empty());
                if tag.is_none_or(|tag| tags.insert(tag.into(), values).is_some()) {
                    return Err(refusal(&name));
                }
            }
            if tags.is_empty() { Err(refusal("")) } else { Ok(tags) }
        }
    }
    deserializer.deserialize_map(Wanted)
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
